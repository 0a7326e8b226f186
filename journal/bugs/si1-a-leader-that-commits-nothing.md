# SI1. A leader that could commit nothing stayed in office

## How it showed

**Found by** the simulator's harsh storms, in an independent review of 38db579.

The leader lost its links to two followers. One of the two that it still reached had a stalled log or a full disk. Nothing became final for as
long as that lasted, though three sound members reached one another. About one seed in 150 of `kedge-lab sim --harsh` failed in this way.

## Cause

Answers to heartbeats need no disk, so the faulty follower kept the leader in office, and the sound one never campaigned.
After a minute the leader also excused the two that it missed, and from then on no election could do without the faulty follower.

## Fix

A leader asks its followers after each active seat that it misses (`committee/missing.rs`). It excuses no seat that a follower hears. If it cannot commit
for 2.8 s, it hands over to a follower that hears such a seat, and waives its priority. So does a member that would need the vote of a hung disk.

A first fix had the follower campaign whenever two colleagues had lost the leader and nothing had committed. A follower cannot tell an idle leader
from a stuck one, so with priorities the lead went to and fro every second. It also left the excuses, which failed harsh seed 1175: with
`excuse_silent_ms` at 500, two sound seats were excused 0.3 s before a third member's log stalled.

## Cost

Two new messages, `Seek` and `Found`. While a missed seat is on its way to being excused, or the leader cannot commit, each heartbeat brings up to four more small messages for each follower.
A seat that only the leader misses now stays active, so that leader's next roll call waits for it, as a follower's does for a link that it has lost.
Seats that nobody heard are still excused: see [CO7](co7-the-price-of-excuses.md).

## Tests

The three `three_sound_members_replace_a_leader_…`, `seats_that_only_the_leader_misses_are_not_excused_and_can_carry_on_without_it`, and
`a_preferred_leader_that_misses_two_colleagues_makes_way_only_when_it_cannot_commit`. CI now runs 400 harsh seeds.

## Review

An independent review cut the links one way, in each mix of directions, and stalled the leader's log or either follower's. Every case passed
(`three_sound_members_replace_a_leader_whose_links_to_two_of_them_go_one_way`). It read that `Found` only puts an excuse off or picks among followers that could
lead anyway, and that `Seek` only sends a challenge which proves no twin, so neither touches what a roll call counts. It read two more costs.
A liar can keep a dead seat from being excused, until the operator excuses it. And after a loss of all power, a committee whose leader still misses two seats waits for those links.
