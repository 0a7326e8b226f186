# 610. Where the time goes at full size

## The question for many machines

**With 64 shards, a billion accounts, three regions, an object store and calls to any teller, which step of a payment takes the time, what are the machines doing meanwhile, and why are the slowest shards slow?**
[The last full-size run](274-the-full-size-run.md) had no store, was routed by payer, and could trace none of its tails. One machine cannot hold the accounts, the proofs or the 4,032 channels.

Two shards on a few machines rehearse the scripts first.
