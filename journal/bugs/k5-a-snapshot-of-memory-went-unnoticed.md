# K5. A member that went back to a snapshot of its memory was never noticed (narrowed)

## How it showed

**Found by** an independent review, as [CO15](co15-a-snapshot-of-memory.md).

A machine with the third copy of an entry went back to a snapshot of its disk and memory, and voted for a log without the entry. It showed only in the committee's own tests. No virtual machine was resumed.

## Cause

Rejoining rests on a new boot, and this machine keeps its boot. Followers heard only their leader, so the two that it voted with knew nothing of it.

## Fix

Rule 15. Each member sends a rising pulse to all four colleagues, and one that is given back a pulse that it never sent begins a new boot. One colleague's word only makes it ignore that colleague, so one liar cannot restart it. A pulse is a challenge with a high number, which every earlier build answers, so no level is needed.

Two hints were not used. A resumed machine's wall clock leaps only when something sets it, which can be long after its vote. A hypervisor's generation cannot be read on most kernels, or tested here.

What is left is CO15's proof: if the two voters have heard no pulse since the snapshot, all three are as they would be had the entry never come. A machine that stays cut off for longer than it went back is missed too.

The old expected failure failed only in the harness's count of copies, which took the resumed member's word that it was ready. It now fails because the entry is lost.

## Cost

Twenty small messages a second in each committee.

## Tests

`a_follower_that_has_gone_back_does_not_vote_for_a_log_without_its_entry`, `a_leader_that_has_gone_back_is_told_before_it_commits`, `late_pulses_accuse_nobody`. Expected to fail: `a_machine_that_goes_back_to_a_snapshot_of_its_memory_loses_no_entry`.
