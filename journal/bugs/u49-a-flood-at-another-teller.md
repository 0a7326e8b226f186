# U49. A flood through one teller holds up a payer at another

**This bug is open.**

## How it showed

**Found by** a reading of decision 091, and then measured. The ledger was `kedge dev --shards 1 --custodial --proof-ms 100 --proof-us-per-transfer 200`. At one teller, 70 callers sent batches of 1,000 from one payer. At a second, another payer paid ten times a second for 25 s.

## What was tried

Tellers share a token, so the gateway queues and refuses their batches together. And large batches can fill a block. [Both were changed](../runs/small-batches.patch), in a debug build on a busy machine:

| Build | The other payer's median and worst wait |
|---|--:|
| Unchanged | 0.02 s, 9.75 s |
| Small keyed batches pass large ones at the gateway, and are not refused with them | 0.03 s, 10.02 s |
| That, and large batches leave 256 operations of each block | 0.02 s, 10.24 s; 0.02 s, 10.10 s |

Neither helped, so neither was kept.

## Cause

The payment is acknowledged promptly, and then waits to become final. With a release build on a busy machine, its worst wait was 1.1 s for the acknowledgement. In a run with the default wait it was 10 s, and each 504 said that the key had an outcome.

It shares its block with the flood, and `limits.transfer_proof_ms` lets a block's proof take 6 s. A lower setting shortens the wait, at the price of throughput.

## Tests

`a_flood_does_not_double_the_wait_for_another_payers_credit` is expected to fail.
