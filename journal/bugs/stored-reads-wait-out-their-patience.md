# A read from the object store had no answer for 15 s

## How it showed

**Found by** the simulator, once the switch to level 4 had shifted its seeds.

`a_shard_is_rebuilt_twice_under_load_and_loses_only_what_was_not_final` found a read of a past state unanswered, on two seeds of 12.

## Cause

Three questions at a time share the store's lane, and they began in order of arrival. On a busy lane each waited nearly all of its 5 s, and only then began a walk of about 10 s.

## Fix

The newest question begins first. As many are served, and those that are served have hardly waited.

That passed 30 seeds, and was not enough: the next shift of the seeds failed again. Turns were counted in steps, so a walk of one block a step got little beside questions with longer steps. A turn is now 250 ms.

## Cost

On a busy lane, it is the older questions that are turned away.

## Tests

That test, unchanged.
