# ST29. A main leader that lacks a block's signatures keeps the lead, and certifies nothing

## How it showed

In the simulator, the main shard's leader gave two followers a false entry in the place of a block's signatures, and was switched off. One of the two was given the lead, as an election may do too.
Four members ran, and no main block was certified for more than a minute. It is the same if the liar stays and one of the two sound members is down. Nothing is lost.

**Found by** an independent review of ST28, in the simulator.

## Cause

A leader certifies blocks in order, and needs three signatures. The two sound members sign only what their own logs have not certified, so it gets two.
Nor does it start again from a checkpoint, since only two running members have archived that block ([ST28](st28-a-liar-made-the-main-shard-leave.md)).

## Fix

A leader that has tried for 5 s to gather signatures that are overdue passes the lead to a follower that says it has archived that block. Such a member was asking its colleagues that already.
It does not do so at once: if three members lack the signatures, only one of those can gather them again. The successor lacks nothing, so it does not pass the lead on, and the old leader waives its priority for a while.

## Cost

Finality can still stand for about 15 s: 10 s until the signatures are overdue, and those 5 s. The two members keep their alarm until a third colleague has the block, as before.
A liar can claim to have the block, and so be given the lead, which it could win in an election too. No format changes.

## Tests

- `a_main_leader_that_has_missed_signatures_does_not_hold_up_three_running_colleagues`, which was an expected failure. It now also counts the transfers.
- `the_lead_can_be_taken_from_a_main_member_that_has_missed_signatures_as_its_alarm_says`. It now takes the lead after 10 s and not 15, since by then the leader has made way by itself.
  With that change alone it passed even if nobody took the lead. So it also asks that the named member leads a second later, before the leader would make way.

## Review

An independent review of ST28 wrote the tests. An independent tester read the fix, saw the first test fail without it, and made the second as strict as it had been. A second saw that one fail with the operator's order left out. It has not been run with real processes, which cannot be made to lie.
