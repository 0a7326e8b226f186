# TO5 and CO28. The main shard, and a shard that is admitted and empty

## How it showed

**Found by** an independent review of 38db579, when its trial fixes were run together (TO5). Who found CO28 is not recorded.

Power failed after `kedge admit` had made its amendment, and before it had started the shard. The main shard then waited for the empty
shard, and `kedge admit` waited for the main shard, so nothing became final (TO5).

The first mend let five empty disks answer that they had no anchor. With five old disks in the main shard, and a shard whose volumes were
not mounted, the main shard then signed a height twice (CO28).

Likewise a main shard that had halted, and so knew its disks to be old, still told a shard with old disks that those were current.

## Cause

Five empty disks cannot know whether their shard is new, and old main disks cannot tell them. Only the operator knows.

## Fix

The first mend is gone, so empty disks never answer, and nor does a halted member. `kedge admit` first starts any shard that is admitted and empty, which needs no main
shard, and `kedge dev` does the same. The empty members' alarm names that command.

## Cost

After such a power cut, nothing becomes final until `kedge admit` is run again.

## Review

An independent review killed `kedge dev-grow` and then all nodes at random moments, 34 times, and `kedge dev` always resumed. It cut the power
during `kedge admit`, and found [ED10 and ED11](ed10-ed11-admitting-again.md).

## Tests

- `admit_starts_a_shard_for_which_the_main_shard_waits_after_a_power_cut`
- `five_old_disks_of_the_main_shard_take_no_answer_from_five_empty_ones`
- `five_old_disks_of_a_shard_take_no_answer_from_a_main_shard_that_has_halted`
