# 091. Busy payers give way at a full shard

**Problem.** A fair queue in the teller was meant to keep one payer's backlog from holding up others. An independent test showed that it did not, once the shard itself was full.
The ledger was `kedge dev --custodial --proof-ms 100 --proof-us-per-transfer 200`. One payer flooded it, while another on the same shard paid once every 100 ms and waited for the acknowledgement.

**Wrong guess.** Turns in the queue are not enough. Both payers shared a batch, and so its refusal and the pause after it. A full outbox stopped everybody's lookups. And one batch of 4,096 could fill a block alone.

**Chosen.** Busy payers have batches apart, whose refusal pauses only them. Their batches halve at each spell of overload, down to 256, and grow by 16 with each that is taken.
If another payer is refused, it tries again first. The three changes were measured only together.

| Flood, one run each of a debug build on a busy machine | The other payer's median and worst wait, before | After | The flood's payments, before and after |
|---|--:|--:|--:|
| 70 callers, batches of 1,000 | 2.83 s, 3.97 s | under 0.01 s, 0.43 s | 377,121 and 393,036 |
| 2 callers, batches of splits with 64 legs | 2.64 s, 4.83 s | under 0.01 s, 0.10 s | 4,000 and 4,000 |

**Not built.** A reserve for small batches in the leader's admission. It would guarantee room, which this does not: what is left of a block is whatever the last large batch did not fit.
Nor was a flood through one teller measured against a payer at another.
