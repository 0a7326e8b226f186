# PR9. What only a leader can use never came over a lost link

## How it showed

**Found by** whom is not recorded.

After [PR8](pr8-a-leaders-own-proof.md), every message between committees was traced under the same fault: each member has lost its link to one member of each other committee, and leaders to leaders.
No lead moves then, because no member has better links.

| message | how it got round the lost link |
|---|---|
| a candidate | through the leader, or a follower (PR8) |
| anchors, and the request for them | the leader asks the main members in turn, and any answers |
| a proof and its verdicts | the prover asks other verifiers, or a colleague proves the block |
| a pull and its receipts | a follower serves; a nudge is lost, so a quiet channel takes up to 10 s to notice |
| the evidence of what is settled | that follower passes it on (LI5) |
| an edition | from colleagues, and from the main members in turn |
| `WantLogged`, `NewestAnchor`, `PassOver` | sent to all five, and any answers |
| the accounts of a bucket that has left | any member serves them |
| **an offer, the operator's order, a copy's accounts, `Staged`** | **it did not** |
| **a pull's word that disks are full** | **it did not** |
| **`Epochs`, and so the news of a bucket's home** | **it did not** |
| **`Stranded`** | **it did not** |

Endorsements and segments stay within a committee. The simulator showed each of the last four rows, for as long as the links were lost:

- A bucket that is large enough to be copied ahead never began to move.
- A bucket left for a shard whose disks were full, where such a move should be refused.
- A third shard never learned of a move, so its payments kept going by way of the old home.
- Payments to a bucket on its way to a dead shard were not declined as busy, so the old home's backlog had no bound.

No money was lost, and no answer was wrong.

## Cause

Only a leader sends these, and only a leader can use them. Some go to all five members, but the followers dropped them.

## Fix

A leader already knows when another shard's leader does not answer its pulls, and which follower answers instead. While that is so, it sends that follower a copy of each `Moving` message for the leader, and of each knock,
as a `Detour`. The follower passes it on unchanged.

The follower could have made it up. So a leader takes a detour only in the name of a leader that it cannot hear itself. None of these messages was believed without a check before, unless it could cost only time or a decline.

## Cost

A new message, within version 6. Nothing more is sent while leaders answer.

A detour works only once both leaders have noticed the loss. That takes a second, or up to 10 s on a quiet channel. A warning of full disks no longer waits for that ([PR10](pr10-a-move-just-after-a-link-is-lost.md)).
While the link is lost, a follower that lies can hold up moves between the two shards, or have payments to a moved bucket declined.
It can also deny that the destination is short of disk, or say that a copy has arrived, and so let a bucket leave too soon. That outlasts the liar, until there is room or the accounts are fetched. A member of the destination could always do the same.

## Tests

In `sim/scenarios/moves/detours.rs`, each of which fails without the fix:

- `a_bucket_that_must_be_copied_ahead_moves_though_the_leaders_cannot_meet`
- `no_bucket_leaves_for_full_disks_though_the_leaders_cannot_meet`
- `a_third_shard_learns_of_a_move_though_the_leaders_cannot_meet`
- `what_is_forwarded_to_a_dead_shard_is_bounded_though_the_leaders_cannot_meet`

`an_amendment_is_logged_and_answered_though_the_leaders_cannot_meet` passed before too. The simulator's traitor sends detours.

## Review

An independent review saw the four tests fail with detours dropped. By reading, a detour makes two hops and no more, and each hop sends one message. It travels apart from consensus, and reaches only
handlers that any member of the named shard can reach anyway. So it can move no money. The review added the harm that outlasts a liar to the cost above, by reading, and two tests:

- `only_a_colleague_can_speak_for_a_leader_and_only_for_one_that_cannot_be_heard`, which fails without that rule.
- `a_move_ends_once_a_follower_stops_speaking_for_the_source`.

Fresh random schedules (200 each of plain, harsh and hostile) found nothing. No detour was tried with real processes.

A second review lost those links between real processes, under load. A bucket of 9,000 accounts, which must be copied ahead, was then ordered to a shard seven times. Each order took under 3 s, and no lead moved.
It then killed each shard's leader with the links still lost. Every promise held.
