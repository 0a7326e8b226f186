# ST17. A follower that reached only its leader never cut its log

## How it showed

**Found by** an independent review of [ST2](st2-one-disk-loses-blocks.md).

In the simulator, one follower was cut off from the other three, and not from the leader. It went on taking every entry. In 30
seconds the leader wrote twelve checkpoints, and the follower none. So its log grew without a limit, on the disk and in memory.
An independent review of [ST2](st2-one-disk-loses-blocks.md) found it, and that fix had caused it.

## Cause

A checkpoint waited for two colleagues to say that their archives were synced. A follower needs only one link in order to follow.

## Fix

A follower that has waited for two seconds also asks its leader for the last block behind the leader's own checkpoint. Three
archives have synced that block, so the follower may write a checkpoint that goes no further. No other colleague is believed
alone.

## Cost

There are two new messages. Such a follower writes each checkpoint up to one interval late, so its log is longer by that much.

## Tests

- `a_follower_that_reaches_only_its_leader_goes_on_cutting_its_log`

## Review

An independent review read the fix, and found that it keeps [ST2](st2-one-disk-loses-blocks.md)'s induction. A leader names only a checkpoint that it has itself written under
that rule, and the follower still syncs its own archive. A leader that lies about this can leave a block on one disk, but a lie about what is synced is
not [an assumed fault](../../docs/concepts/guarantees.md).
