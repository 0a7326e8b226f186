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

Neither helped, so neither was kept. The long wait was not traced. The token's other limits and the queue of key lookups are the next places to look.

## Tests

None.
