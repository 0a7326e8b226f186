# RK1. A restored key had another entry's decision

## How it showed

**Found by** reading, when [restores began to join keys with decisions](../decisions/720-a-restored-key-has-its-decision.md).

One key was used for two entries, more than a window apart. A restored teller could give the first one's outcome for the second. By the same mistake, a partial restore could keep an undecided entry because an older one had been decided.

## Cause

A decision named only its key.

## Fix

It also names [the block that its entry set out from](../decisions/825-an-entry-is-named-by-its-origin.md), and counts only for the use in that block. Of two entries from one shard, the later is told. If they set out from two shards and ended differently, the outcome is told as unknown.

If one of two uses did not travel, the one that was likelier carried out used to count. Now the answer is [what is true of both](../decisions/845-a-restore-says-only-what-it-knows.md#a-key-that-was-used-twice).

## Tests

`no_entry_has_the_decision_of_another_with_its_key` and `a_key_with_other_uses_has_only_the_effect_that_is_true_of_all`
