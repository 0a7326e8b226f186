# VA43. One false index to read at kept other committees from starting

## How it showed

**Found by** whom is not recorded.

It was found by reading, while [garbled Raft messages](../decisions/055-garbled-raft-messages.md) were traced. The main shard restarted, and asked shard 0 for its newest anchor. One member of
shard 0 told each colleague to read at the last index there is, and was switched off. The shard went on under a new leader, but the main shard waited for its answer
without end, so nothing became final.

## Cause

A member confirms a read before it answers that question, and has one such read at a time. It waited without end for its log to reach the index. A client's read waits for a second.

## Fix

If the log has not been committed that far in ten seconds, the member reads again.

## Cost

A follower whose log stays over ten seconds behind does not answer that question, and leaves it to its colleagues. The lie still holds the answer up for ten seconds.

## Tests

`a_false_index_to_read_at_does_not_keep_the_main_shard_from_starting`

## Review

An independent review read the fix and found nothing. A read is given up only if the log is not committed that far, so a member that is slow to apply it keeps its read.
A follower's own check does not need the read to end: an anchor stops being outstanding once its block is applied. Until then it stays outstanding, also between two reads, so giving up lets no old disk pass.
