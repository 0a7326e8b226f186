# 217. Places for reads

## The problem

In [the rehearsal](206-rehearsing-the-full-size.md), statement pages had a p99 of 10 s at 94 a second a shard, and a sixth of one generator's quick reads failed while a region was away.

A token had 64 places at a member, in one line, and any question for the disk took 16. So it had at most four pages there at once. Each kept its place for the round trip that confirmed it, which made 50 to 80 pages a second.
Balances and statuses stood in the same line. The likely course of the failures is that round trips grew, the line grew to seconds, and tellers reached their limit of open reads. The logs fit that, but no read failed in the runs below.

## The change

- A token has three lines: 1,024 places for reads from memory, 128 for lookups on the disk, and four for searches. A read takes places by its length, so long replies are no more at a time than before. The paces that protect payments are unchanged.
- A page goes to the nearest member. It went to one that was drawn once, perhaps in the far region.
- A teller reads the page and its account at once, and no longer one after the other.

The three were measured only together.

    kedge dev --regions --custodial --shards 2 --accounts 100000 --proof-ms 50 --proof-segments 1
    kedge bench --keyed --workload scatter --rate 1000 --seconds 8 --reads 1,1,P

These are debug builds on 32 cores at a load of 130 to 420, run alternately three times each. Waits are in ms, from the best run to the worst. In the last rows, both members of zone a in each shard were paused for 10 s of 15.

| Pages a second a shard | Build | Page p50 | Page p99 | Balance p50 | Balance p99 |
|---|---|--:|--:|--:|--:|
| 0 | Before | | | 52 to 54 | 89 to 114 |
| | After | | | 46 to 52 | 74 to 94 |
| 50 | Before | 125 to 133 | 1,165 to 1,270 | 51 to 59 | 90 to 104 |
| | After | 60 to 71 | 197 to 224 | 49 to 56 | 93 to 113 |
| 200 | Before | 1,908 to 2,279 | 3,848 to 4,841 | 67 to 84 | 614 to 1,300 |
| | After | 68 to 82 | 231 to 255 | 55 to 61 | 90 to 133 |
| 50, without zone a | Before | 1,014 to 1,541 | 2,640 to 5,915 | 142 to 190 | 1,053 to 1,253 |
| | After | 157 to 159 | 1,069 to 1,190 | 123 to 135 | 947 to 975 |

Credit p99 was 1.0 to 1.4 s before and 1.0 to 1.6 s after, so this noise hides any effect of 5%.

In one run without regions, one member served 2,000 pages a second beside 4,000 payments, with a p50 of 72 ms and a p99 of 240 at a load of 80. A page took 57 µs on the query thread, which may use a quarter of a core.

**Wrong guesses.** No block is decoded for a page. A teller's ranking already puts a failing member last. And a first comparison showed balance reads falling from 75 to 50 ms, but its old build was from before [followers confirmed their own reads](202-reads-and-bytes-between-regions.md).

## Not done

The target of 25 ms and a round trip is missed. These causes were read from the code, and not measured apart.

- **A member has one confirmation out at a time,** so a read waits one and a half round trips on average. Three at a time would save about 7 ms of 20, for three times the messages.
- **A teller has four questions of a kind out to a shard,** spread over the round trip. More would cost packets, which are scarce already.
- **A status check asks two shards in turn:** the payer's for the key, and the payee's for the receipt.
- **Pages wait while a block is hashed,** which took 19 ms a block in the rehearsal. Each round of them also copies the open block's records.
- **Under strain a member serves about 480 read calls a second.** Members of two cores may often be strained, and nothing reports it.
- **The nearest member is tried afresh only once a minute,** with eight trials that are mostly far. They show in the p99 of short runs.
- **Tellers that all talk to every shard** still send small packets. Routing calls by payer is the remedy.
