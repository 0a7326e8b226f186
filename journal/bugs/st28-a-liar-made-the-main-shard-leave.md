# ST28. One false entry made most of the main shard leave together

## How it showed

**Found by** an independent review of [ST27](st27-a-main-member-that-missed-signatures.md).

An independent review attacked the fix of [ST27](st27-a-main-member-that-missed-signatures.md) in the simulator. The main shard's leader gave all its followers a false entry in the place of a block's signatures.

- While that member kept the lead, the four left for 10 s, started again, and left again 10 s later. Nothing became final while they were away.
- If it died while they were away, those that came back waited for its seat, until an operator stepped in. Had they stayed, they would have elected a leader at once.

No log was lost.

## Cause

A member left after 10 s, whether or not anybody could help it. A checkpoint is written only once three archives have its block, and a member archives no block whose signatures it lacks.
So with three such members there was no checkpoint to fetch. And members that restart together [need every seat that is not excused](../../docs/internals/rejoining.md).

## Fix

A member leaves only while three colleagues say that they have archived the block. It asks them afresh every 2 s. Until then it stays: it votes, stores and signs, refuses to give the roster, and raises an alarm.
If three lack the signatures, they are gathered again as soon as one of those three leads.

## Cost

Where the member stays, an operator may have to move the lead, as the alarm says. While it lasts, the member archives nothing, and keeps later main blocks in memory.
If the leader itself lacks the signatures, and only one colleague does too, and a third member is down, nothing became final until the lead was moved or that member was back. That was [ST29](st29-a-leader-that-lacks-signatures.md).

A liar can claim to have the block, and so make two members leave. That is no more than it can do with any other false entry (ST6).

## Tests

These fail without the fix:

- `three_main_members_outlast_a_liar_that_has_put_false_signatures_in_every_log`
- `most_main_members_that_have_missed_signatures_stay_and_gather_them_again_once_one_leads`
- `a_main_member_that_has_missed_signatures_stays_while_its_committee_needs_it`

These passed before too:

- `two_main_members_that_have_missed_signatures_rebuild_from_the_other_three`
- `main_members_that_start_slowly_with_false_signatures_in_every_log_wait_for_each_other`

## Review

An independent review paused a follower, and then the leader, for 12 s each under load. No member raised this alarm or left. By reading, delay cannot start the wait: only a committed entry that is flawed or out of turn does.
The count of three archives leaves out the member's own, and clearing it can only put off a checkpoint. The review showed ST29, and that the alarm's advice ends it. With the wait for three colleagues taken out, the three tests fail.
