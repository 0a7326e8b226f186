# SU14. A large call was never paid over a slow link from its teller

**Found by** a review of the code, and reproduced by a tester with 500 kbit/s to each member.

## How it showed

418 of a call's 1,000 payments were made, each with 1,000 bytes of metadata. The rest never were, in four resends. Half of the single payments beside it got 504.

## Cause

A batch of 448 KiB took 7 s to upload. The link was given up after 4 s, and the batch was sent again at the same size.

## Fix

After large batches have timed out, a teller keeps only 32 KiB on the way to that shard. Each prompt answer widens that window, and it is lifted after 30 s.

Counting uploaded bytes as a sign of life would not have been enough. Members skip a request whose lookup is eight blocks old, so a batch that takes seconds is useless when it arrives.

## Cost

The first large batch on such a link still times out, and so does one every 30 s while the load lasts. After a leader has hung under heavy load, a teller takes a few round trips to get back to full batches. One request that alone takes over 4 s to upload still cannot pass.

## Test

`a_large_call_is_paid_over_a_link_that_carries_only_small_batches_in_time`
