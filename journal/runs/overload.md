# Overload

Each scenario here is one command that runs real nodes, makes one kind of trouble, and sets what it measured
beside the targets. [limits.md](../../docs/reference/limits.md) has the limits that they show at work.

Unless a section says otherwise, the ledger, the machine and the commit (`cbcf211`) are those of
[failover.md](failover.md), and a figure is from one run. Overloaded clients give up on a refused payment after
2 s. **Every balance was exact in every run.** Three targets were missed at first. A [hot merchant's](#a-hot-destination)
credit p99 has since been met, and so has that of others beside a flooded one. The rate during a [storm](#a-storm) is **missed** in two runs of three.
Level memory [while proofs are dear](#proving-lags) is **missed**. In the latest runs, [with segments](#with-and-without-segments),
the hot merchant's p99 is **missed** again, and so are four p99s beside a flooded merchant, one under a flood of reads, and the rate in one storm of three.

**Except in the next section, the storm and the floods, the raw records of every run on this page are lost,** audits included. Only the plots and the figures are left.
A new run [keeps its record](results/README.md#keeping-a-record).

## With and without segments

[`8d2f77b`](results/overload-8d2f77b.txt) proves each block whole, and [`0ee71f4`](results/overload-0ee71f4.txt) in up to four segments. The later
commit has other changes too, such as limits for readers. The two ran alternately, at full size, on 32 quiet cores. **Each figure is from one run,** and
every run is shown: `hot-merchant` ran twice more and `storm` once more, on a second such machine. `crowd` was not run. Misses are in bold, and waits are in milliseconds.

| scenario | figure | target | whole | segments |
|---|---|---|---|---|
| calm | credit p99 of `peak` | | 1,551 | 924 |
| `dear-proofs` | final, of what could be proved¹ | 80% | 100% | 100% |
| | p99 from acknowledged to credited, by halves | level | 5,065; 5,059 | 5,064; 5,211 |
| | largest member in MB, by halves² | level | **108; 147** | **108; 145** |
| | credit p99 from 10 s after | calm's and 10% | 1,547 | 935 |
| `dear-transfers` | final, of what could be proved¹ | 80% | 85.7% | 85.7% |
| | p99 from acknowledged to credited, by halves | level | 8,795; 8,796 | 8,798; 9,071 |
| | largest member in MB, by halves | level | 95; 103 | 95; 102 |
| | credit p99 from 10 s after | calm's and 10% | 1,549 | 941 |
| `main-stopped` | credit p99 first normal again after | 10 s | 1 s | 2 s |
| | credit p99 from 10 s after | calm's and 10% | 1,554 | 933 |
| `hot-merchant`, three runs | credit p50 | | 1,736; 1,629; 1,567 | 1,462; 1,393; 1,495 |
| | credit p99 | `peak`'s and 10% | **2,766; 2,086; 1,995** | **2,588; 2,342; 2,587** |
| | with kills, credit p99 | | 2,401; 2,392; 2,209 | 3,017; 2,373; 2,181 |
| | with kills, longest credit | 3,500 | 2,734; 2,822; 2,685 | 3,360; 2,748; 2,586 |
| `flooded-merchant` | credit p99 of that shard's payers, and of the merchant's spending | calm's and 10% | 1,584; 1,585 | **1,624; 1,621** |
| | of the rest, and of declined payers elsewhere | the same | 1,609; 1,609 | **1,050; 1,050** |
| | to that shard: admitted, and p99 from acknowledged to credited | | 73%; 13,361 | 73%; 12,550 |
| `hot-payer` | pause in acknowledgements | 600 | 65 | 68 |
| | longest credit | 3,500 | 1,689 | 1,163 |
| `storm`, two runs | capacity, a second | | 21,669; 23,836 | 17,909; 23,836 |
| | final during the storm, a second | 80% of capacity | 18,287 (84%); **16,324 (68%)** | 17,727 (99%); **18,476 (78%)** |
| `storm --rate 17909` | the same | 80% of that rate | **12,794 (71%)** | 15,318 (86%) |
| `floods --rate 17909` | others' final p99 under bad signatures, and far-ahead nonces | 2,000 | 1,767; 1,948 | 1,340; 1,274 |
| | under statuses, and dear reads | 2,000 | **2,053; 2,404** | 1,398; **2,076** |
| `quiet` | slowest credit | 1,150 | 1,039 | 1,042 |
| | busiest idle leader, of a core | 1% | 0.70% | 0.75% |

¹ The earlier commit leaves out the first 40 s, and the later one only 15 s.
² The earlier commit prints this as met, because its bound also allowed the calm run's growth.

Every target that is not in the table was met by both. Segments are not better everywhere:

- **`flooded-merchant` now misses four targets that whole proofs meet.** Its bound follows the calm run, and so fell from about 1,707 ms to 1,015.
  The flooded shard's own payers gain nothing from segments, and waited 40 ms longer. The rest gain 559 ms, and miss by 35.
- **`hot-merchant` has a lower median, but mostly a longer tail.** Its p99 was higher in two pairs of runs, and in the third it was higher with kills.
  Segments cost more CPU than a whole proof, and this scenario leaves none to spare: load averages were 38 to 46, against 29 to 37.
  That is the likely cause, but no run isolated it.
- **One storm's ramp found a lower capacity,** which makes its 99% an easier figure. In the two pairs of storms of equal size, segments made more final.
- **While proofs are dear,** the second half's p99 is 3% higher.

## What each figure covers

Waits are of the payments that fell due within a window, and rates count what happened within it. Balances, audits and
elections are always of the whole run.

| scenario | measured over | left out |
|---|---|---|
| `dear-proofs`, `dear-transfers` | the share that became final: the last 105 s of the 120 | the first 15 s. **Runs before `0ee71f4` left out the first 40 s.** The scenario also prints the share with nothing left out. |
| those two and `main-stopped` | level: each half of the trouble; recovery: from 10 s to 16 s after it | the 8 s before the trouble; the waits of refused payments, and the time before an acknowledgement; the 10 s after the trouble, but for the time until waits are normal |
| `hot-merchant` | the whole of each run | the run with kills has no target for its p99, only for its longest credit |
| `flooded-merchant` | waits: the whole run; credits from each source: its second half | payments to the flooded shard have no target for their wait |
| `hot-payer` | the whole run; the pause: from 0.1 s before the kill to 4 s after | pauses at other times |
| `crowd` | the 30 s after warming up | the first 5 s |
| `storm` | the rate: the storm's 10 s; recovery: polite clients, from 10 s to 14 s after it; memory: the whole run | what became final after the storm; waits during the storm and the next 10 s have no target |
| `floods` | the 6 s of each flood; for the row "none", waits are of one second | the 4 s before each flood and after the last, some of which [took over 2 s](#floods-from-one-token) |
| `quiet` | every payment; CPU: 20 s, once the last proof is anchored and delivered | the CPU that is used until then |

## Proving lags

```sh
kedge-lab scenario dear-proofs      # proofs cost 4 s for two minutes
kedge-lab scenario dear-transfers   # each transfer costs 6.4 ms, so provers can do half of the load
kedge-lab scenario main-stopped     # the main shard, and so every verifier, is paused for a minute
```

The load is `peak` at 5,000 a second throughout. Pairs of figures are the trouble's first half and its second,
which should be at most 10% worse. The third scenario had 16 cores, with a storm on 12 others.

| | target | `dear-proofs` | `dear-transfers` | `main-stopped` | calm |
|---|---|---|---|---|---|
| admitted | | 100% | 45% | for 11 s, then none | 100% |
| final after the first 40 s, of what could be proved | 80% | 100% | 86% | | |
| p99 from acknowledged to credited, ms | level | 5,066; 5,063 | 8,788; 8,794 | 60,188 | |
| unanchored work, MB | level | 1.1; 1.1 | 0.8; 0.8 | 1.6; 1.6 | |
| largest member, MB | level | **114; 162, missed** | **98; 108, at the limit** | 84; 85 | 106; 154 |
| acknowledged and not credited | 0 | 0 | 0 | 0 | 0 |
| credit p99 first normal again after | 10 s | 3 s | 5 s | 2 s | |
| credit p99 from 10 s after, ms | calm's and 10% | 1,555 | 1,538 | 1,590 | 1,545 |

Dear proofs refuse nobody: blocks grow, and come once a second. In the other two the excess is refused with a
time to retry.

**Memory misses its target in `dear-proofs`,** and the rounded figures of `dear-transfers` are too close to tell. The calm run
would miss it too: any new ledger's memory grows for some minutes, until its logs are first cut. So these runs
do not show that memory levels off while proofs lag. [Journal 051](../decisions/051-memory.md) has since found what grows, and has the log cut sooner.
The scenarios now also hold each member to [its budget](../../docs/reference/limits.md#memory).

The scenario now leaves only the first 15 s out of the share that became final. In one run each at full size, at `0ee71f4`, that share was 100% in
[`dear-proofs`](results/dear-proofs.jsonl) and 85.7% in [`dear-transfers`](results/dear-transfers.jsonl), and 97.0% and 81.4% with nothing left out.
Memory **missed** again in the first, with 108 and 145 MB, and was just level in the second, with 95 and 102. In the simulator, the shares from 15 s on are 100% and 86%, and 97% and 82% with nothing left out
(`cargo test -p kedge-sim --lib an_eighth -- --nocapture`). With `--quick`, `dear-transfers` misses the target, because its window opens before one dear proof can end.

![dear-proofs](plots/dear-proofs.svg)
![dear-transfers](plots/dear-transfers.svg)
![main-stopped](plots/main-stopped.svg)

## A hot destination

```sh
kedge-lab scenario hot-merchant
```

Three shards pay one account on the fourth, 60,000 times a second for 30 s, each with its own signature. In a
second run each source's leader is killed, and then the merchant's. All 1,801,244 were credited exactly once.

| p50 / p99 / most, ms | due to credited | final to credited |
|---|---|---|
| `peak` at 5,000 a second | 1,305 / 1,552 / 1,573 | 4 / 9 / 13 |
| the merchant | 1,685 / **2,320** / 2,687 | 39 / 141 / 180 |
| the merchant, with the kills | 1,691 / 2,388 / 2,685 | 38 / 162 / 202 |

**The target was a p99 within 10% of `peak`'s, 1,707 ms, and that run missed it.** One run at 5fb9e67, on 32 cores, met it,
with 1,683 ms against 1,698. The [latest runs](#with-and-without-segments) on 32 cores **missed** it, with and without segments.

In the earlier run, the merchant's shard has the smaller
part of the excess: 141 ms from final to credited. The rest passes before the debit is final. Each source carries 16
times its load under `peak`, and 25 of the machine's 28 cores are busy. Provers probably wait for a processor,
but that run did not time them. On separate machines the target is met: with 64 shards and the same 60,000 receipts a
second, the merchant's p99 was 1,677 ms against `peak`'s 1,713 at 353a048 ([performance](performance.md#the-full-target)).

![hot-merchant](plots/hot-merchant.svg)

### More than it can take

```sh
kedge-lab scenario flooded-merchant
```

One machine cannot fill blocks of the usual size, so this ledger's hold 12,000 operations. Its bundles are made smaller
too, 375 receipts instead of 1,024, because sources take turns by the bundle. The merchant is paid
30,000 times a second on top of `peak`, and its shard can credit 18,000. These are three runs at `cda41bf`, on 32 quiet cores.

| | target | measured |
|---|---|---|
| credits a second from each source | none starved | 5,818 to 5,944 |
| payments to that shard: admitted, and p99 from acknowledged to credited | | 73%, and 13.3 to 13.4 s |
| any other payment declined or refused | 0 | 0 |
| credit p99 of that shard's own payers | calm's and 10%: 1,702 to 1,710 ms | 1,579; 1,583; 1,575 ms |
| of the merchant's own spending | the same | 1,579; 1,581; 1,573 ms |
| of the rest | the same | 1,612; 1,618; 1,614 ms |
| of the payers who were declined as busy, when they pay elsewhere | the same | 1,613; 1,618; 1,613 ms |

At `cbcf211`, which the plot shows, the last two were 1,710 ms and missed by 4.
The sources' blocks are nine times their calm size, and everybody in them waits for that. Admission swings,
because a channel counts only anchored receipts and so learns of its backlog 1.5 s late.

![flooded-merchant](plots/flooded-merchant.svg)

### One payer

```sh
kedge-lab scenario hot-payer
```

One account makes 20,000 singly signed payments a second for 30 s, and its leader is killed half way.
Acknowledgements kept that rate, and paused for 91 ms. The feed shows all 600,692 in the order sent. Credit p99
was 1,629 ms against 1,622 without the kill, and the longest took 1,788.

![hot-payer](plots/hot-payer.svg)

## A crowded main shard

```sh
kedge-lab crowd --dir /tmp/crowd run --shards 64
```

The main members and verifiers are real `kedge node` processes. **The shards are not: the lab stands in
for them.** It holds their keys and certificates, and makes real proofs beforehand: chains of blocks of
1,560 singly signed transfers, 30% of them cross-shard, on 625,000 accounts a shard, 1 MB a proof. Then it
plays each shard's provers and leader over the real links, two proofs a second at a phase of the shard's
own, choosing and replacing verifiers with the members' own code. Every proof is verified in every run.

The wait runs from when a proof was due to be finished until one of the shard's members has checked its
anchor. It leaves out the shard's own log, which takes the anchor next. The blocks credit no receipts, and
in return their accounts are drawn uniformly, which gives the largest witness.

64 shards take 8 cores to verify, and 2.4 GB of proofs for every 18 s. For more, use several machines:

```sh
kedge-lab crowd --dir crowd lay --shards 256 --verifiers 20 --hosts a,b,c --players p,q   # then copy it to each
kedge node --config crowd/main-0/node.toml                # each node, on the host that it was dealt to
kedge-lab crowd --dir crowd prove 0                       # on the first player, and so on
kedge-lab crowd --dir crowd play 0 --at 1800000000 > 0.json   # the same time for all, half a minute ahead
kedge-lab crowd --dir crowd --plot crowd.svg report 0.json 1.json
```

These figures are of a build from just before a82337f. They are from one run each, of 30 s after 5 s of warming up, on separate virtual machines: main
members of 8 cores and verifiers of 4, with tunnels between them that are slower than a real network.

| shards | verifiers | p50 | p99 | target | p50 by thirds | main leader | main follower | into each |
|---|---|---|---|---|---|---|---|---|
| 16 | 5 | 34 ms | 78 ms | | 35, 34, 33 | 0.43 cores | 0.41 cores | 14 MB/s |
| 64 | 5 | 41 ms | 79 ms | 100 ms | 41, 40, 40 | 1.57 cores | 1.48 cores | 54 MB/s |
| 256 | 20 | 45 ms | 129 ms | 150 ms | 53, 42, 42 | 1.84 cores | 1.70 cores | 54 MB/s |

The leader sent 0.3, 1.1 and 4.0 MB/s, and the others almost nothing. The machines' host, which counts the
tunnels too, showed a median of 29% of all machines' cores in use at 256 shards, and 50% on the busiest.

![64 shards](plots/crowd-64.svg)
![256 shards](plots/crowd-256.svg)

At 256 shards the margin is thin: single seconds were far over the target, and an earlier, incomplete run
missed it. **Give a ledger one verifier for every 13 shards.** With too few, they spend their time on
proofs that count, but blocks wait for seconds. [Journal 011](../decisions/011-backpressure.md#too-few-verifiers)
has that, and [013](../decisions/013-where-verification-runs.md) the designs that lost.

## A storm

```sh
kedge-lab scenario storm                # measures the capacity first
kedge-lab scenario storm --rate 10000   # takes this for the capacity
```

One shard and the main shard share six cores. Polite clients pay at half the capacity throughout. For 10 s,
eight rude ones bring the total to four times the capacity. They resend a refused payment at once, for 2 s,
and want every pending payment's status ten times a second; with 640 polls unanswered each, they get far
fewer. Capacity is the highest rate of a ramp at which the p99 from due to final was within 2 s.

In a further run, one payer offers twice the capacity for 5 s, through the same client as others who offer a twentieth of it. The targets are that:

- 85% of the capacity becomes final during the storm;
- no smaller a share of the polite clients' payments is admitted than of the rude ones';
- the other payers' p99 to acknowledged is within 1 s.

These are [all the runs](results/storms.jsonl) of `1db213a`, with four segments. The clients had the rest of a quiet machine of 32 cores, without AVX-512 IFMA.
The last column is one run without the limit on the rate of orders (`c195d8d` reverted), at the first run's capacity. [Journal 050](../decisions/050-storms-and-fairness.md) has the design.

| | target | three runs | without the limit |
|---|---|---|---|
| capacity, a second | | 19,699; 21,669; 19,699 | 19,699, given |
| acknowledged during the storm, a second | | 24,946; 27,390; 26,705 | 26,764 |
| final | | 15,232; 18,232; 20,329 | 17,731 |
| as a share of that run's capacity | 85% | **77; 84;** 103 | 90 |
| of the highest of these capacities | 85% | **70; 84;** 94 | **82** |
| polite payments admitted, % | the rude ones' | 83; 84; 86 | 89 |
| rude ones | | 31; 30; 34 | 37 |
| other payers' p99 to acknowledged, beside one payer's backlog, ms | 1,000 | 109; 175; 124 | 95 |
| final p99 from 10 s after the storm, ms | 2,000 | 1,710; 1,846; 1,480 | **2,018** |

**Fairness is met in every run, and the rate is missed in two of three.** The shard acknowledges more than its capacity, but proofs share processors with orders,
so much of that becomes final only after the ten seconds. During the storm the polite clients' final p99 was 6.1 to 7.0 s. Nobody was elected, and no member took more than 661 MB.

These runs do not show that the limit raises the rate: the one without it lies among the others. It did recover a little later, after 8 s against 6 or 7.

The plot is of an earlier build, ~`cda41bf`, redrawn from its figures rounded to a hundredth of each line's height.

![storm](plots/storm.svg)

## Floods from one token

```sh
kedge-lab scenario floods --rate 19699
```

On the same ledger, in [one run](results/storms.jsonl) of `1db213a`, others pay 9,850 a second while one token floods the shard in four ways, one after
another: on 256 streams to the leader, or with 1,024 reads at a time at every member. All of their payments were admitted.

| flood | answered a second | the ledger's cores, besides proofs | others' p99 to acknowledged | to final (target 2,000) |
|---|---|---|---|---|
| none | | 2.3 | 20 ms | 1,166 ms |
| bad signatures | 108,547 | 2.6 | 65 ms | 1,280 ms |
| far-ahead nonces | 104,057 | 3.0 | 99 ms | 1,588 ms |
| statuses | 2,453 | 3.2 | 63 ms | 1,529 ms |
| statements, feeds, evidence and snapshots | 18 | 3.6 | 69 ms | 1,852 ms |

The rows are of payments that fell due during a flood. In an earlier build with whole proofs, which the plot shows, those of the second before a flood of reads
took just over 2 s. Journals [014](../decisions/014-storms.md) and [011](../decisions/011-backpressure.md) say what was changed, and [limits.md](../../docs/reference/limits.md#the-gateway) has the settings.

![floods](plots/floods.svg)

## A quiet ledger

```sh
kedge-lab scenario quiet
```

Ten lone payments cross between idle shards, 4 s apart, and then nothing happens for 20 s. This was at `e540189`
on 12 cores, with another ledger under load on the other 16.

| | target | measured |
|---|---|---|
| the slowest credit, with a proof of 1,000 ms | 1,150 ms | 1,027 ms |
| the busiest idle leader | 1% of a core | 0.70% |
| follower | 1% | 0.45% |
| verifier | 1% | 0.15% |

That includes answering the scenario's own two questions a second. At 5fb9e67 the figures were 1,037 ms, 0.60%, 0.40% and 0.10%.
