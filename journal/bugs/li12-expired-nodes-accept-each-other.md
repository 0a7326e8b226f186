# LI12. A node whose certificate has expired accepts other expired certificates

## How it showed

**Found by** an independent review of [ED2](ed2-one-wrong-clock.md).

An independent review of [ED2](ed2-one-wrong-clock.md) set a node's clock a year past its certificate's end, and it accepted a peer whose
certificate had ended at the same time. So a stolen one outlived its expiry at such a node.

## Cause

It came with the fix of ED2. A node whose own certificate was invalid by its clock went by when that certificate was issued. Alone, it cannot tell a true expiry from a clock that is ahead.

## Fix

Such a node now believes its clock, unless two colleagues outvote it. [ED2](ed2-one-wrong-clock.md) has the rule. A stolen certificate has one vote at most, and none once a later
certificate of that seat has been seen.

A node also notes in `state/time`, at its start and each hour, what its clock read when it was last believed, plus the time that it has run since. When its clock is not believed, no votes
take it back behind that, unless the clock itself reads less ([ED22](ed22-a-noted-time-overruled-a-right-clock.md)). So thieves cannot revive what had expired while the node ran, and nor can a clock that falls back to 1970.

**A little of this is open.** It concerns certificates that expired after the last time that the node noted: while it was off, or in the hour before it stopped.

- A node whose clock is years behind accepts those until it has heard two colleagues with sound clocks. If it reads 2000 or later, that goes for all that were valid by it, whatever it has noted. To refuse everybody instead would keep a committee down whose five clocks had all gone back to 1970.
- Two such certificates of its committee outvote a node whose own has truly expired, because it sees just what a node sees whose clock is years ahead.

And a clock that is behind by less than the age of the node's own certificate is believed, and so accepts whatever had not expired by then.

## What was tried

The noted time does not bind a clock that is believed. If it did, a clock that had once been a year ahead would end the node's certificate a year early, and setting it would not help.
A test forbids that, and the node cannot tell it from a clock that has fallen a year behind. Nor do colleagues' votes put such a clock forward, because a vote may be stale, and must not make a sound node refuse.

## Cost

Nodes whose certificates have all expired no longer link to each other. `kedge renew` mends that, with no restart. Each node writes one small file an hour.
If that file is ahead, by damage or by a clock that was wrong, colleagues cannot make up for a clock that is years ahead or at 1970. Setting the clock mends it.

## Tests

- `a_node_whose_certificate_has_expired_turns_away_a_peer_whose_certificate_has_too`
- `a_node_that_has_expired_turns_away_a_thief_who_says_that_the_time_is_earlier`
- `the_certificates_that_colleagues_had_before_a_renewal_do_not_speak_for_them`
- `thieves_do_not_take_an_expired_node_back_behind_a_time_that_it_has_seen`
- `a_clock_that_falls_decades_behind_turns_away_what_it_had_seen_expire`
- `what_its_own_wrong_clock_once_read_does_not_make_a_node_turn_a_peer_away`
- `a_node_remembers_the_time_across_a_start_with_a_wrong_clock`, with real processes
- `a_node_that_is_decades_behind_and_hears_no_colleague_turns_an_expired_peer_away`, `a_clock_that_is_behind_by_less_than_its_certificates_age_turns_an_expired_peer_away`
  and `two_thieves_do_not_outvote_a_node_whose_certificate_has_expired` are expected to fail. In each, the node has never noted a time.

## Review

An independent review found that three expired certificates could outvote even a sound node, and [undid that](ed2-one-wrong-clock.md#what-was-tried). It added the last two
expected failures, and saw the tests over real links fail when the votes, the check of expiry or the rule about later certificates were taken out.

Another read the noted time. Only the node's own clock can raise it, so liars cannot, and a file that is torn or missing only loses it. It found [ED22](ed22-a-noted-time-overruled-a-right-clock.md).
