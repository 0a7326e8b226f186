# A cheaper generator

## The problem

The full-size run has to offer 1,500,000 payments a second, and `bulk` shares its 12 cores with the members that it loads. On a quiet
machine `peak` cost the generator 49 µs a payment at 30,000 a second, and 91 µs at 6,250, of which the signature was 15.5 µs.
A cost that grows as the rate falls is a cost of waking threads, which takes 50 to 90 µs in a virtual machine.

```sh
kedge dev --dir /tmp/ledger --shards 1 --accounts 625000 --custodial --proof-ms 1 &
perf record kedge bench --cluster /tmp/ledger/cluster.toml --workload bulk --rate 100000 --seconds 20
```

## What was found, and done

| Found | Done |
|---|---|
| The loop woke for each group of events, a signer for each 32 signatures, the pacer every millisecond, and the runtime had a thread for each core to wake. | The loop makes a pass every 31 ms, since events carry their own times. A signer takes 512 signatures at once. The pacer is a task beside the routes, and the runtime has as many threads as the rate and the shards need. |
| Each signer had its own cache of 16,381 keys, and a miss costs as much as a signature. | One table is filled before the start, with the keys that will sign more than once. |
| In `bulk`, 29% of all time went on a list, for each payer, of which payment holds which nonce. | Only a run that gives payments up can leave holes, so any other just counts. |
| An order was protobuf three messages deep, and came back five deep, with an allocation for each reference. The leader paid for that too. | The exchange also takes the ledger's own encoding, and answers with one run of records. |
| A block's finality made an event for each of its orders, all at once. | It travels as runs of orders, and is spelled out 256 at a time. |
| Each watch for a receipt woke its destination's route. | Watches gather for 20 ms. Their receipts are a proof away. |
| Submissions were looked up in a hash table, and rows were written with `write!`. | A queue indexed by tag, and `itoa`. |

The machine was overloaded several times over while this was measured, and neither the ledger nor the generator kept up. So the figures
below only compare two builds, one run each against the same ledger, and **are no result**. Both builds had the older signing library.

| | CPU a payment, before | after | wake-ups, before | after |
|---|--:|--:|--:|--:|
| `bulk`, 100,000 a second for 20 s, 1 shard | 4.5 µs | 2.1 µs | 18,814 | 5,543 |
| `scatter`, 10,000 a second for 20 s, 4 shards | 59 µs | 45 µs | 18,933 | 2,681 |

With the newer library, signatures and keys are about half of `scatter`, and the runtime's threads a third.

## What was not done

- **An answer with no records,** which the client would fill in from its own orders. It would be smaller still, but the client could no
  longer check that the record is of the order that it sent.
- **A faster way to draw by Zipf's law.** Drawing is about a sixth of `bulk`, half of it before the start. Another method would give a seed
  other payments, and now two versions of Kedge can be given the very same ones.
- **A runtime and a client for each core,** sharing nothing. Each would need its own stream to every shard for its watches, so the
  leaders would get more and smaller messages.
- **Keys for those who pay once.** They cost the same whenever they are derived, and keeping them takes memory.

A run with `--give-up-ms` still keeps each payer's list. Each receipt still has a watch and an answer of its own, in protobuf.

## Wrong guesses

We expected protobuf to be the largest cost of `bulk`. The lists of nonces were about twice as large, nearly all of it cache misses.
