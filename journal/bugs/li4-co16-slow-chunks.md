# LI4 and CO16. No checkpoint arrived if a chunk took over half a second

## How it showed

**Found by** an independent review of 38db579.

On an idle ledger, a member whose answers took 600 ms still waited for "a checkpoint from seat 0" after 90 s. A chunk of 1 MiB takes that long at 14 Mbit/s.

## Cause

The first chunk got one wait of 500 ms. The member then turned to another colleague, and dropped the chunk when it came. The wait never grew.

## Fix

The wait doubles, up to 8 s, whenever a chunk comes after the member has given up on it or has asked for it again. Silence does not raise it,
because that is also how a colleague says that it has no checkpoint yet. The wait is remembered for the next fetch.

## Cost

Once the wait has grown, a dead source or a lost chunk costs up to 8 s, until the process restarts. A liar can make it grow.
A link must carry one chunk in 8 s, which is about 1 Mbit/s with the default `store.checkpoint_chunk_bytes`.

## Tests

`a_member_catches_up_though_each_chunk_of_a_checkpoint_takes_over_half_a_second`, and `a_checkpoint_arrives_though_each_chunk_takes_more_than_half_a_second`.
The simulator's links have no bandwidth, so no test shows a link that is congested by chunks that were asked for twice.

## Review

An independent review read the fix, and found nothing.
