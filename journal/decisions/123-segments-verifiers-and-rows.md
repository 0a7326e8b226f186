# 123. Cheaper segments, verifiers and statement rows

## The problem

Earlier profiles had used whole proofs. With segments, which are the default, cutting and verifying were 25 of `bulk`'s 48 µs at 100,000 a second.
Cutting searched the whole witness for each account, sorted the changes of every piece, and hashed one small tree at a time.
Then statement rows came, and took the archive's and the index's threads from 3.2 to 10.1 µs.

## The changes

No byte of a proof or a row has changed. Gains are those of the threads that do the work, in µs a payment. The changes were not each built alone.

| Change | Gain |
|---|---|
| A cut executes the earlier pieces in one pass, finds accounts by bucket, and climbs a few hundred accounts' trees side by side. | `peak` at 60,000: 7.0 to 10.9 before, 1.9 to 3.7 after. |
| A verifier opens witnesses while it checks signatures, and executes a segment while it hashes the one before. It does so only under the very books that the segment's witness was checked against. | No CPU. At 3,125 a second a shard, the mean wait for verdicts went from 39 and 41 ms to 32 and 34. |
| Verifiers and provers load a piece's accounts ahead, as members do. | The verifier's own thread in `bulk`: 1.81 to 1.28, and 0.94 to 0.68, side by side on an overloaded machine. |
| Rows are packed a word at a time, dealt out by hash before they are sorted, and looked up in runs. | `bulk` at 300,000: 10.1 in one run before, and about 8.3, 4.8 and 5.3 after. |

## Not done

A segment could be cut during its burn. But a real prover needs its witness first, so that would only make the stand-in look faster.
