# VA49. Followers put off the wrong kind of entry

## How it showed

**Found by** an independent review of [VA25](va25-a-leaders-bounds-are-large.md).

By reading. A follower lets entries that nobody waits for pile up, for half a second at most, and tells them by their tags. It did so with `Main`, which a reader of a cut waits for, and not with `Warranted`.
No answer was wrong. The leader applies its own entries at once, so a cut was late only where the leader's word did not reach the main member.

## Cause

`Warranted` had tag 7 when the list was written ([VA25](va25-a-leaders-bounds-are-large.md)). `Main` was then put before it.

## Fix

`Entry::can_wait` names tag 8.

## Cost

None. No format changes.

## Tests

`only_the_entries_that_nobody_waits_for_are_left_to_pile_up`, in `shard/src/entry.rs`.

## Review

An independent review saw the test fail with the old tag.
