# 274. The full-size run

## The question for many machines

**Do 64 shards with a billion accounts, in three regions, carry 300,000 and 600,000 keyed payments a second with their reads, with credit p99 within 1.5 s on the worst shard? What do a lost and a lossy region cost, and what breaks first above a million?**
The accounts alone need 600 GB of memory, and the proofs 185 cores. [Eight shards](273-calls-to-payees-shards.md) cannot show the main shard's load, the 4,032 channels, or the worst of 64.
