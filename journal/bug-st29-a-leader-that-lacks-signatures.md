# ST29. A main leader that lacks a block's signatures keeps the lead, and certifies nothing

**This bug is open.**

## How it showed

In the simulator, the main shard's leader gave two followers a false entry in the place of a block's signatures, and was switched off. One of the two was given the lead, as an election may do too.
Four members ran, and no main block was certified for more than a minute. It is the same if the liar stays and one of the two sound members is down. Nothing is lost.

## Cause

A leader certifies blocks in order, and needs three signatures. The two sound members sign only what their own logs have not certified, so it gets two.
Nor does it start again from a checkpoint, since only two running members have archived that block ([ST28](bug-st28-a-liar-made-the-main-shard-leave.md)).

## What was tried

Nothing was built. A leader that has led for a while with signatures overdue could pass the lead on. It must not do so at once: if three members lack them, only one of those can gather them again.

Both members raise an alarm, which says to give the lead to another. That ends the stall.

## Cost

None.

## Tests

- `a_main_leader_that_has_missed_signatures_does_not_hold_up_three_running_colleagues` is expected to fail.
- `the_lead_can_be_taken_from_a_main_member_that_has_missed_signatures_as_its_alarm_says`

## Review

An independent review of ST28 wrote the tests.
