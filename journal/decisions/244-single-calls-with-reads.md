# 244. Single calls with their reads

## The problem

In [the rehearsal](206-rehearsing-the-full-size.md), each payment came through a teller in a call of its own, with a balance read and a status check. Tellers and generators gave out before members did.
The aim was to make that path cheaper. **Nothing that was kept made it cheaper.**

    kedge dev --custodial --shards 2 --accounts 2000000 --balance 1000000000 --regions --proof-segments 4 --set block.group_commit_us=2000
    kedge teller --threads 4
    kedge bench --keyed --workload scatter --cross-share 1 --reads 1,1,0.01 --check --rate R

Runs lasted 7 to 10 s, three of each build in turn, on 32 virtual EPYC cores **without IFMA**, over plain HTTP/2. The teller and the generator had five cores each. Every balance was right.
CPU is in µs for a payment with its reads, and members' is of all five, without proofs. Waits are in ms.

## Two ways in which lateness fed itself

On an overloaded machine, a fifth of the nodes' CPU went to finding receipts on the disk.

- A receipt's record leaves memory with its block. A status check after that took two searches of the index, on a thread that may use a quarter of a core. A teller that was late then asked about each receipt in a call of its own. Members now remember, for each source, the range of receipts that were simply credited, and up to 1,024 exceptions. That is no part of the state, and starts empty.
- A teller's wait for finality or receipts was paced as a read, to 480 calls a second under strain. It is now unpaced, as a lookup of keys is. Both need a token that can pay.

They were measured only together, and with two lists that no longer grow as they are filled.

| | b3b0b9a7 | With both |
|---|---|---|
| 32,000 a second, which fills the teller: credit p99 | 3,226, 2,081, 1,534 | 1,418, 2,095, 1,481 |
| Runs in which over 1% of reads failed | 2 | 0 |
| Members' CPU | 101, 98, 99 | 103, 96, 99 |
| The teller's | 129, 130, 127 | 125, 130, 125 |
| 18,800, with all 15 nodes on five cores: credit p99 | 3,840, 3,811, 3,168 | 4,000, 4,497, 3,297 |

So they save no CPU while the ledger keeps up, and the last row is no better, or worse. They are kept since they take work away just when there is too much.

**A wrong guess** was that these two explained waits of 15 to 60 s on a machine with a load of 35 to 170. The waits stayed, at a load of 400. The processes had probably had too few cores.

## A connection and its calls on one thread

A call passed between threads four times in a teller, and as often in the generator. The first trial gave each connection a runtime of one thread. The second also had a thread with 256 tasks sleep when it ran out of work, so that calls share wake-ups and packets.

| At 18,800 a second | Generator | Teller | Balance read, p50 |
|---|---|---|---|
| A quiet host: before | 181, 171, 171 | 193, 186, 186 | 51 to 54 |
| One thread, in the teller | 164, 161, 174 | 184, 183, 185 | 49 |
| In both | 145, 147, 154 | 179, 180, 189 | 47 to 49 |
| A host that kept the cores waiting: before | 161, 160, 173 | 163, 145, 148 | 132 to 167 |
| In both, sleeping 1 ms | 110, 107, 122 | 133, 140, 129 | 63 to 79 |
| Sleeping 2 ms | 100, 94, 102 | 134, 130, 127 | 67 to 89 |

On the second host over 1% of reads failed in nearly every run, with either build.

**Neither was kept.** The teller's threads gained nothing by themselves, and what it gained later may have come from the generator's fuller packets.
And with one thread at both ends, `keyed.py singles` got worse: 70 to 74 µs against 63 to 69, and a p99 of 1.4 to 1.6 s against 0.2 to 1.0.

The generator's side is [a patch](../runs/generator-on-one-thread.patch). It was never timed against the unchanged teller, and it sends several calls to a packet, which would make tellers look cheaper than in earlier figures.

## How far from the floor

A call costs a teller 42 µs when it is full, and 62 at 18,800 payments a second. A payment in a batch costs it 5, which is the floor for its own logic. The rest is HTTP/2, allocation and the kernel, and no function has over 6%.
Members spend 100 µs on a payment with its reads at 16,000 a second a shard, and 185 at 9,400. So their cost there is mostly for messages, and hardly grows with the rate.
A balance read was not measured apart, and its target of 30 µs is missed by the teller's call alone.
