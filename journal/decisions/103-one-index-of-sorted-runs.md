# 103. One index of sorted runs

## The problem

The index pointed at blocks, so each line of a statement cost a whole block. At 16 million accounts a member served 0.6 to 0.9 pages a second. Idempotency keys needed a table of 500 million rows that every payment probes. And the index was in `fjall`, which the simulator could not run, and which panicked over some damage.

## Options

From spikes, one run each, at 4 million accounts and 65 million payments:

| Store | CPU a payment | Bytes written a payment |
|---|--:|--:|
| Sorted runs | 0.6 µs | 240 |
| RocksDB | 4.4 µs | 575 |
| fjall | 7.5 µs | 403 |

Rows are a pure function of final blocks, so runs need no journal, manifest or deletion, and they run on the simulated disk. A missing height is a gap, and every read that meets one refuses. That one rule replaced the watermark, the list of skipped blocks, the sweep and the rebuilding of the whole index.

- A row is the Borsh of a whole line with its zeros packed away, so a new kind of record needs no new encoding.
- An arrival's row points to its line. A key's row has 127 bits of a BLAKE3 hash, because signers choose keys.
- Filters are split-block Bloom filters, and not binary fuse filters, because they can be written in a streaming merge and probed from the disk.
- The design's tails, with every account's newest 20 lines, were not built. A page for an account with fewer lines therefore passes every run.

## Measurements

The machine's load average was 80 to 170 on 32 cores, and files were in memory (tmpfs). Nothing here is a cold read.

`scripts/statements.py`: pages of the newest 20 lines, which lay in 20 blocks, of 5,000 accounts, over HTTP at one idle member. Three runs each.

| History | Pages a second | CPU of all five members, a page |
|---|--:|--:|
| 75,000 payments, 284 blocks | 1,428 to 1,746 | 624 to 700 µs |
| 750,000 payments, 2,961 blocks | 3,620 to 3,943 | 527 to 608 µs |

The load halved between the two rows, so only the CPU compares. The lines took 98 bytes a payment.

`cargo bench --bench runs -- FOLDER 400 100000000`, once, in wall time: with 100 million keys over a week's 1.2 million blocks, in 89 files of 50 bytes a key, an absent key took 3.2 µs and a present one 14 µs. 500 million keys were not tried.

## What it cost, and wrong guesses

- Rows were guessed to cost 0.6 µs a payment at each member. In `bulk`, the archive and index threads of the five went from 3.2 to 10.1 µs together.
- Rows first stayed in memory for 64 blocks. The test that a member's memory stops growing failed, so they leave after 8, at the price of one more merge.
- Jobs in the new lane drew from the simulator's dice, and so changed every seed's story. Three tests of provers and verifiers then missed their limits, by 1 to 10%. Without the old index's draw at a power cut, `the_last_resort_brings_back_a_committee_without_two_dead_machines` met a `NonceGap`. Of 301 seeds tried afterwards without that draw, only seed 192 gave it. There the test's own payment was refused, the next one was taken 10 s later, and the oracle found nothing wrong. The likely cause is that the load had not yet resent an earlier nonce of the same payer. The draws are as they were now, but those four tests depend on their seeds.
- The old index knew which accounts had no line in a lost block. One that is built afterwards cannot, so every statement of that shard shows the gap.

## A start no longer reads the whole archive

A year of it would take 22 hours. A start reads the newest 256 records. The price is that older damage from while the member was down is found by the paced scrub, after the member is healthy.
