# 053. The CPU that a payment costs

## The problem

The aim was half of 8d2f77b's CPU a payment, and twice its capacity on two-core members, with every check kept. So each signature is still
checked seven times: by five members and two verifiers.

We first split the cost by thread, from `/proc/PID/task/*/schedstat`, under `kedge dev --proof-ms 1` and `kedge bench --workload peak` on an
otherwise idle virtual machine with 8 EPYC cores. Figures are microseconds a payment, over all nodes, from runs of 12 to 20 s. **The same build
varied by a quarter from minute to minute,** with the host's other tenants, so only neighbouring runs can be compared, and these have no raw record.
The published figures are in [performance.md](../runs/performance.md#cpu-a-payment).

| threads | 8d2f77b at 3,125 a second a shard | at 30,000 | now at 30,000 |
|---|--:|--:|--:|
| four followers' signatures | 65 | 61 | 24 |
| the leader's signatures | 31 | 19 | 14 |
| two verifiers | 46 | 39 | 19 |
| core, network and log | 177 | 35 | 37 |
| sealing | 27 | 11 | 7 |
| archive | 10 | 7 | 6 |
| checkpoints | 9 | 8 | 3 |
| **all** | 366 | 179 | 110 |

The last two columns are consecutive runs. "Now" is before the pause between batches, below. There are two different problems. Near capacity, three fifths of
the cost is Ed25519. At the target's rate, half of it is threads that wake, which costs 40 to 90 µs each time in a virtual machine.

## Signatures

More than half of a batch check in `ed25519-zebra` is the square root that decompresses each point, which it takes one point at a time. AVX-512 IFMA can take eight.

| µs a signature, distinct keys, in a loop | alone | 8 | 32 | 128 | 400 | 1,500 | signing |
|---|--:|--:|--:|--:|--:|--:|--:|
| `ed25519-zebra` 5 | 28.4 | 15.0 | 13.7 | 11.9 | 11.7 | 10.8 | 15.5 |
| `commonware-cryptography-curve25519` | 15.6 | 8.8 | 5.3 | 4.9 | 4.1 | 3.3 | 6.9 |

| Option | |
|---|---|
| `ed25519-simd` | Its authors report 4 µs from a batch of eight on. But it must be compiled for AVX-512, so the binary would not start on other processors. Not tried. |
| Our own eight-lane code | By counting multiplications, about 3 µs at any size of batch. But it would be unreviewed curve arithmetic on the path of every payment. Not built. |
| The leader sends each point decompressed, and others check that it is on the curve | 64 more bytes on an order of 150, in a leader that is short of network. No library takes such points. Not built. |
| Followers rely on the leader's check | It is the one thing that we may not do. |
| **`commonware`** | It follows ZIP-215 too, and chooses its instructions at run time. |

It has three prices.

- **What is signed has changed.** The library puts a length before the first part of every message, and has no other way in. So the format's name now has its length
  before it, where it had a zero after it. Signatures and evidence of earlier builds are not valid, and [clients](../../docs/integrating/paying-by-nonce.md#signing) need that one change.
- **Its authors call it alpha,** and it brings some sixty crates that we do not use. We pin one release. `ed25519-zebra` stays, and `cargo test -p kedge-ledger signatures`
  has both judge every crafted signature, every flipped bit, and one forgery in batches of 2 to 5,000.
- **Without IFMA it was twice as slow as `ed25519-zebra`,** in one run on a busy machine, so such processors go on using that. They gain nothing here.

## The leader's batches

Followers gained what the table promises, and the leader hardly anything. **Wrong guess:** that its batches were too small, at five or ten. We made each wait a millisecond or four,
and nothing changed. The benchmark had run in a loop, with its tables in the cache. Below about 190 signatures the library builds 5 KB of tables for each point, and a
thread that has slept finds none of that memory warm:

| µs a signature, on a busier host | 8 | 32 | 128 | 192 | 256 | 512 | 1,024 |
|---|--:|--:|--:|--:|--:|--:|--:|
| in a loop | 13.0 | 10.3 | 10.1 | 9.2 | 7.6 | 6.8 | 5.9 |
| after a sleep of 2 ms | 21.2 | 13.8 | 14.0 | 9.3 | 8.2 | 7.1 | 6.1 |

So a batch gains only once it has hundreds, and a quiet shard should not wait for that. After each batch the gateway now pauses for three times as long as the batch took, and at most
`gateway.batch_wait_us`. At the target's rate that is a fraction of a millisecond. From about 15,000 a second on, batches grow until they are cheap, and acknowledgements wait up to 4 ms longer.

**It gains less than we expected, and may not be worth keeping.** On one machine at 25,000 a second, [alternate runs](../runs/results/cpu-ifma.jsonl) cost 106, 102 and 107 µs without the pause and 96, 101 and 99 with it.
On separate machines it [did not raise capacity](../runs/performance.md#a-shards-capacity). Without IFMA it saved little and nearly doubled the median acknowledgement, so there it is off.

## The rest

| Change | Effect |
|---|---|
| A checkpoint is encoded through a buffer, copied once less, and dropped from the page cache as it is synced. Most of its cost had been the kernel finding and zeroing pages. | 8.2 to 2.4 |
| The trees of a few hundred accounts' buckets are hashed a level at a time, side by side. With few shards a bucket has one or two changes, which left most of BLAKE3's sixteen lanes empty. | sealing 8.7 to 7.0; nothing that shows in verifiers |
| `mimalloc`, which [we had once rejected](019-indexing-blocks.md). Then we had tried only `bulk`, which allocates little. | core, network and archive 40 to 34 at 30,000 a second, and 166 to 134 at 3,125. A member's peak is 55 MB higher. |

**Prefetching accounts failed.** Looking an account up is the core thread's largest cost, and is all cache misses. We read a piece's accounts in a tight loop first, so that the misses would
overlap. The loop alone then took a larger share of the profile than the lookups had, probably because walks of nested page tables do not overlap. It was never committed.

## What is left

A leader on two cores at 55,000 a second, before the pause between batches, spent these percentages of a core: signatures 50, core 33, network 27, sealing and archive 15, and the virtual network's own threads 35.
It is still what fills up first. After that comes the wait for verdicts, 200 ms at that rate, of which less than half is verifying: the rest is sending a proof of several megabytes twice.
