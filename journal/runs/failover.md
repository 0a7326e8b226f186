# When machines fail

What a failure costs in time. That it never costs a right answer is the subject of
[guarantees.md](../../docs/concepts/guarantees.md) and [fault-testing.md](fault-testing.md).

```sh
cargo build --release --workspace
target/release/kedge-lab scenario leader-killed    # or any name below; --quick for a small machine
```

Each command starts a ledger of real processes, loads it, makes one kind of trouble, checks every balance
against what the clients were told, audits, and draws a plot. It does the same without the trouble, which is
the **calm** run. **Every balance and audit on this page was exact.** Blocks are proved in four
[segments](../../docs/internals/proofs.md#segments) if there are five cores for each shard, and otherwise whole. `--segments 1` or `--segments 4` chooses.

**The raw records of every run on this page are lost,** audits included. Only the plots and the figures below are left.
A new run [keeps its record](results/README.md#keeping-a-record).

Unless it says otherwise, a figure is from one run, the only one made at full size on a quiet machine, at
commit `cbcf211`: 4 shards, 1,000,000 accounts, 1 s proofs, and `peak` at 5,000 a second. All 25 nodes and
the clients shared 28 cores of a virtual machine (Intel Xeon), one disk and loopback, so **no figure includes
a network**. The scenarios shared one calm run of the same payments (`--calm DIR`), whose p99 was 10 ms to
acknowledge and 1,544 ms to credit.

| scenario | | target | measured |
|---|---|---|---|
| `follower-death` | longest pause in acknowledgements | 100 ms | 19 ms |
| | credit p99 with one member of every committee down | calm's, and 10% | **missed**, going by the plot |
| | credit p99 with two down | 2,000 ms | 1,543 ms, without the first 2 s |
| | credit p99 of the whole run | 2,000 ms | not measured yet |
| `leader-killed` | acknowledgements resume, median of ten | 300 ms | 36 ms |
| | the worst of them | 600 ms | 43 ms |
| `leader-paused` | the worst of ten | 1,000 ms | 616 ms |
| `leader-cut-off` | the worst of ten, on 2 shards | 1,000 ms | 687 ms |
| `steady` | elections in ten minutes | 0 | 0 |
| `machine-death` | longest credit, whichever machine is lost | 3,500 ms | 2,742 ms |
| `shard-down` | until a client that follows a redirection hears "no majority" | 1,000 ms | 24 ms |
| | until both survivors say so themselves | 1,000 ms | 848 ms, in a later run with `--quick` |
| | credit p99 among the other shards | calm's 1,547 ms, and 10% | 1,542 ms |
| | payments to it that were never credited | 0 | 0 of 7,505 |

Three were run again at 5fb9e67, once each, on 32 cores. `leader-killed` had a median of 35 ms and a worst of 43, `leader-paused`
a worst of 583 ms, and `machine-death` a longest credit of 2,740 ms.

In the plots, a wait is drawn at the time that its payment was due, so a peak can come before its cause.

## What each figure covers

Payments are chosen by when they fell due. Balances, audits and elections are always of the whole run.

| scenario | measured over | left out |
|---|---|---|
| `follower-death` | one down: from the first death to the second; two down: the 30 s after that | the 5 s before the first death, which only the whole run's p99 and longest credit cover |
| | the pause in acknowledgements: from 0.1 s before each death to 4 s after | pauses at other times |
| `leader-killed`, `leader-paused`, `leader-cut-off` | the gap: the struck shard, from 0.1 s before each strike to 4 s after; the longest credit: the whole run | gaps on other shards, and in the 2 s after each leader comes back |
| `steady` | the whole run | nothing |
| `machine-death` | each row: from 2.5 s before the strike to 4 s after; the longest credit: the whole run | nothing |
| `shard-down` | payments due in the 20 s of the outage; for the p99, those that neither leave nor enter that shard | the 5 s before and the 12 s after, and the waits of that shard's own payers |

## A follower dies, and then another

One follower of every committee, the main shard included, is killed at 5 s, and a second at 20 s. Nobody is
elected, and acknowledgements do not notice: their p99 is 10 ms with one down and 12 ms with two.

**Credits do notice, once.** A follower is proving half of the time, and its block then starts again with a
colleague. The longest credit took 2,574 ms. For the payments of the two seconds before each death, the plot shows a p99 of
about 2.5 s and 2.1 s.

When this run was made, the scenario left out the 2 s after each death and the 2 s before the second. It no longer
does, and has not been run at full size since. **With those seconds counted, this run missed the target for one
member down:** one block that is proved again, and the block behind it, hold more than 1% of those 15 seconds' payments. Expect the
scenario to report that miss whenever the second death strikes a prover late in its proof. [The journal](../decisions/040-the-record.md) has the arithmetic,
and [LI10](../bugs/li10-strict-targets-and-storms.md) says why no scheduler can meet it without more CPU.

![follower-death](plots/follower-death.svg)

## A leader is lost

Ten shard leaders are struck in turn, and each is brought back after 4 s. The figure is the longest gap between
two acknowledgements of that shard, as its clients saw them, so it includes their finding the new leader. In the
calm run it is 16 ms. Each loss cost exactly one term.

| | each gap, ms | longest credit |
|---|---|---|
| killed | 36, 32, 28, 34, 38, 37, 36, 43, 42, 42 | 1,654 ms |
| paused | 541, 536, 487, 599, 482, 509, 513, 564, 510, 616 | 2,144 ms |
| cut off | 561, 615, 493, 514, 678, 555, 618, 479, 687, 565 | 2,135 ms |

A killed process's connections close, and its followers campaign at once. **A machine that loses power closes
nothing, and is like a paused one:** its followers wait for an election timeout of 450 to 700 ms.

A leader that is cut off still hears its clients, which misleads them most. That run needs relays between the
nodes, and was half the size, with the same load on each shard (`--shards 2 --rate 2500 --accounts 500000`).
It had 12 cores, while `steady` ran on the other 16.

![leader-killed](plots/leader-killed.svg)
![leader-paused](plots/leader-paused.svg)

## Ten minutes in which nobody should be elected

Quick elections are worth nothing if load sets them off. In 600 s and 3,001,400 payments no term rose. Credit
p99 was 1,578 ms, and the longest acknowledgement took 68 ms. This was at commit `e540189` and on 16 cores,
while storms and floods ran on 12 others and wrote to the same disk. No leader was lost in
[those](overload.md#a-storm) either.

Memory had not quite levelled off. After the first three minutes every kind of member grew by about 4 MB a
minute, to 184 MB in a shard and 71 MB in the main shard. This run is too short to say where that ends.

![steady](plots/steady.svg)

## Any one machine

A machine in each part is killed, and another paused, in this order and for 4 s each. A prover is struck at the
worst moment, when it has burnt 96% of its proof. The longest credit in the calm run took 1,576 ms.

| longest credit, ms | killed | paused |
|---|---|---|
| a shard's leader | 1,882 | 2,046 |
| a prover | 2,512 | 2,742 |
| a verifier | 1,555 | 1,792 |
| the main leader | 1,554 | 1,897 |

![machine-death](plots/machine-death.svg)

## A machine is only half broken

None of this was timed on real processes, though [drills](#drills) can time a slow leader. The waits for credits, and the 2.5 s, are from the simulator at 552cfe7
(`cargo test -p kedge-lab --lib sim::scenarios`), and the rest follow from the time-outs.
[The journal](../decisions/029-half-broken-links.md) has the reasons, and what is not mended.

| what is wrong | what happens | cost |
|---|---|---|
| a leader hears its colleagues, and few others | It compares what each of the five can reach, and hands over to the best (`leads_passed_for_links`). | a credit takes 3.2 s, or 3.5 s for the main leader |
| a leader misses some followers, and cannot commit with the rest | It hands over to a follower that hears them (`leads_passed_for_links`). | about three seconds |
| the link between two leaders is lost | Each pulls from a follower of the other, which also passes on what they tell each other about disks and moves. Some 15 s on, the lead moves. | one unanswered pull |
| the link between a shard's leader and the main leader is lost | The leader asks main followers for its anchors, and its own followers pass its candidates on. | under a second for each block that the leader proves |
| another committee is down for everybody | A few pings, and no election. | |
| a client cannot reach a leader | A follower relays the Rust client's payments, watches, openings and moves. | the client waits 1.5 s before it asks |
| followers hear their leader, and not each other | The leader passes endorsements on, and blocks whose segments do not arrive are proved whole. | a credit takes up to about 5 s |
| a prover cannot reach the verifiers | A colleague proves its block, and it sits out until it can. | one block is final after 2.5 s, or 7 s on an idle shard |
| all four followers are stuck on proofs, or cannot reach the verifiers | The leader proves each block once it is `limits.unanchored_ms` late. | a credit takes up to about 30 s, and orders are often refused |
| a leader's disk, network or processor is [much slower](#a-leader-is-slow) than most followers' | It hands over (`leads_passed_for_speed`). | about two slow seconds; none for a disk, in the simulator |
| a leader's disk is [nearly full](../../docs/operating/disks.md#a-full-disk) | It hands over to a follower with room (`leads_passed_for_disk`). | new work is refused for one to two seconds |

## A leader is slow

No member [waits for its own disk](../decisions/047-any-three-disks.md) while three others keep up. But a leader with a slow network or processor slows its
whole shard, such a main leader slows every credit, and one with a slow disk has a follower fewer to spare. So each member keeps measuring what it
would cost as the leader, and tells its colleagues. The cost is the sum of three things:

| | how it is measured |
|---|---|
| the round trip to a majority | probes through the consensus links and the main loop, so a starved processor shows too |
| the time that its log takes to sync | its own syncs, each weighted by its length, and an empty one when there has been none for 200 ms |
| its lost packets | TCP's own count on its links to colleagues, on Linux; 5% counts as 100 ms |

A leader hands over once it has cost more than twice as much as most followers (or 40 ms more, leaving its disk out), plus 15 ms, for 1.4 s without a break, and if its newest round trips show no recovery.
Those are [settings](../../docs/reference/settings.md). It first acknowledges what it has proposed, so no client is told
"unknown", unless that takes another second. It logs the figures at `info`, and every round's at `debug`.

The lead stays where it is:

- when all five are equally slow, or zones are merely far apart;
- when its disk only has hiccups: it takes four slow syncs in a row, ten within 1.5 s, or one of a second;
- when the leader's own work has used up its processors, since a successor would get the same work;
- when the last leader recovered as soon as it handed over, and this one is no slower than that one was.

So a leader that is only a little slow stays, and can miss the target of acknowledgements within 25% of calm. With only three members up, every commit needs the slow one, and a delay moves nothing.
An idle committee probes once a second, so it notices later. `cargo test -p kedge-lab --lib scenarios::leaders` plays these
faults in the simulator, and [the journal](../decisions/044-slow-leaders.md) has the reasons.

A member whose network or processor has been that much slower than three colleagues' for 0.7 s also asks to be given no proofs to make or to verify, until it has
been well for 5 s. In the simulator, credit p99 is within 5% of calm's from 3 s after any one leader, prover or verifier turns slow in any of these ways (`segments::slowness`).
**A process that is stopped and run in turns, as under a container's limit on CPU, does not notice it.** With whole proofs it is given a block, whose credits take about 5 s at a quarter of its speed, and only then sits out ([LI60](../bugs/li60-a-throttled-prover.md)).

## Restarts, outages and a lost zone

These are **simulated** (`cargo test -p kedge-lab --lib -- --show-output scenarios::recovery segments::distance`). Calm credit p99 there is
1,590 ms with whole proofs and 948 ms with segments. The journal has [the causes](../decisions/043-recovery.md), and [why some targets are missed](../decisions/048-lost-provers.md).

| | target | whole proofs | segments |
|---|---|---|---|
| credit p99 in a rolling restart | calm's, and 5% | 1,588 ms | 959 ms |
| the backlog is final, after 8 s cut off from the main shard | 1,000 ms | 828 ms | 497 ms |
| credit p99 from 5 s after a zone is lost | calm's, and 10% | 1,593 ms | 1,025 ms |
| the same, if the leader's proofs take half as long again | | 1,646 ms | **missed:** 1,088 ms |
| the longest credit, if the zone is lost at the worst moment tried | 3,000 ms | 2,830 ms | 2,065 ms |
| credit p99 when a follower of each shard loses power every 5 s | 2,000 ms; 1,600 ms | 1,640 ms | 1,227 ms |
| credit p99 with round trips of 30, 40 and 60 ms between zones, and all leaders in [one](../../docs/operating/regions.md) | 1,750 ms | **missed:** 1,768 ms | |
| the same, with a leader in each zone | | **missed:** 1,844 ms | 1,193 ms |

A proof that is lost with its leader does not wait for the election: a deputy reassigns it after about a quarter of a second. With `proof.segments = 1`, a prover that falls silent
also has idle followers prove each block a second time, for a minute (`proofs_hedged`). **That doubles the followers' CPU for proofs meanwhile,** and adds 3% to credit p99. The first death is not covered,
nor are blocks of `limits.starved_orders` or more.

## On separate machines

Commit 60655e8, with `peak` at 25,000 a second on 8 shards. The 40 members had two cores and the five main members four, in zones of two, two and one seats,
with the leaders spread over the zones. The median machine used 51 to 57% of its CPU. **Each fault was tried once in each mode.** Every balance was right after
every run, and [the records](results/bad-day.jsonl) have the waits of each second. Waits are in ms and are the whole ledger's. Misses are in bold.

Each slow machine stayed so for 20 s. Its figures leave out the first 3 s, except in the last column. The targets are calm's acknowledgement p99 and 25%, and calm's credit p99 and 5%.

| p99 | whole proofs: acknowledgement | credit | segments: acknowledgement | credit | the lead moved after | the worst second's acknowledgement p99, in the first 3 s |
|---|--:|--:|--:|--:|--:|--:|
| calm | 11.7 | 1,584 | 10.9 | 953 | never | |
| a shard leader's disk does 100 operations a second | 10.7 | 1,574 | 10.1 | 945 | 1.7 s | 11 |
| its packets are 100 ms late | 10.6 | 1,580 | 10.6 | 946 | 1.9 s | 321 |
| it loses 5% of them | **17.1** | 1,576 | 10.8 | 949 | 2.2 s | 190 |
| it runs beside eight busy loops | **17.0** | 1,576 | **21.1** | 945 | never | 26 |
| the main leader's packets are 100 ms late | 11.3 | 1,578 | 11.5 | 940 | 1.9 s | 11 |
| its disk does 100 operations a second | 10.2 | 1,574 | 10.1 | 943 | 1.7 s | 11 |
| a prover runs beside eight busy loops | 11.1 | 1,576 | 12.9 | 971 | never | 13 |
| a verifier runs beside sixteen | 11.2 | 1,580 | 10.2 | 943 | never | 12 |

No fault moved a lead more than once. A minute after it had handed over, a member that was well again took its lead [home](../../docs/operating/regions.md) if no other member of its zone had it.
Calm credit p99.9 was 1,646 and 997, which is within 5% of p99. A calm half hour has been run only in the simulator.

| | target | whole proofs | segments |
|---|---|--:|--:|
| credit p99 while one seat of every committee is restarted cleanly every 7 s | calm's, and 5% | 1,604 | 972 |
| the longest credit of a shard that is cut off from the main shard for 8 s | final within 1 s of healing | 9,430 | 8,796 |
| credit p99 while a follower of each shard dies in silence every 5 s, six times | 2,000; 1,600 | 1,882 | 1,309 |
| the longest credit when a zone of two seats, with three leaders, loses power for good | 3,000 | 2,847 | 2,367 |
| credit p99 from 5 s after that | calm's, and 10% | 1,602 | 1,034 |
| the longest credit when one of the three survivors of every committee is then restarted cleanly | no operator | 2,543 | 2,384 |
| the longest credit when the lost zone had every leader¹ | 3,000 | **3,726** | not run |
| credit p99 from 5 s after that¹ | calm's, and 10% | 1,633 | |
| credit p99 with round trips of 30, 40 and 60 ms, and the leaders and clients in one zone¹ | 1,750 | **1,811** | not run |
| the same with the leaders spread, half a minute after a zone had come back | 1,750 | **2,059** | not run |

¹ Commit 1db213a, with `preferred_zone` set.

The longest credit in the second row is the outage, and the time that its payment had spent before it began, which is up to calm's p99. A cut takes about half a second to spread or to heal in this network.

**Then every machine lost power at once,** with whole proofs, and twelve stayed dead: one zone, and a second seat of three committees. `kedge switched-off` took 6.4 s to bring all nine
committees back. Of 1,124,935 payments none was lost or left unknown. That command has since been [limited to one machine](../bugs/co10-two-named-seats.md) in each committee,
so the three committees that lost two would now wait for one of them, or for [the last resort](../../docs/operating/disasters.md#the-last-resort).

## Drills

A drill tries a target for slow machines, zones or restarts on real processes, on one machine.
Only two have been timed at full size on a quiet machine: [three runs of each](results/drills.txt) at 282888a, with whole proofs. After `committee-restart` the first acknowledgement
came 355, 509 and 432 ms after the processes started. `repeated-restarts` never replayed more than 13.8 MiB, and no member said that it was healthy with more than one block to go.

All 17, and six scenarios of this page, [were run at 46ef6e74](results/drills-46ef6e74.txt) with `--quick` and whole proofs, on 8 cores of a busy machine. Every balance and audit was exact.
`machine-death` missed all nine targets while compilers shared those cores, and then met all nine, with a longest credit of 2,695 ms. `follower-death` missed two even so.
**`prover-cpu` and `leader-cpu` missed by far,** with a credit p99 of 6.0 and 5.2 s against calm's 1.7 s. The simulator shows that this is a bug, [LI60](../bugs/li60-a-throttled-prover.md), and not the busy machine. The file has the smaller misses.

```sh
target/release/kedge-lab scenario drill leader-disk --segments 1    # whole proofs
target/release/kedge-lab scenario drill leader-disk --segments 4
```

The ledger has three zones, of two, two and one seats. After 10 s of warm-up the trouble begins, and a slow machine or a lost zone stays so
to the end. A drill prints each target as `met` or `MISSED`, the waits of every part of the run, each change of leader, and the audit.
It fails only for a wrong balance, a payment that never ended, or a fault that did not take hold. "Calm" is the same payments on a ledger without the trouble.

| `scenario drill …` | the trouble | targets |
|---|---|---|
| `leader-disk` ¹ | each sync of a shard's leader takes 90 ms longer | from 3 s on, acknowledgement p99 within 25% of calm and credit p99 within 5%; at most one change of leader |
| `leader-delay`, `main-leader-delay` ² | all that the leader sends is 100 ms late | the same |
| `leader-loss` ¹ ² | a shard's leader loses 5% of its packets | the same |
| `leader-cpu`, `prover-cpu`, `verifier-cpu` | the process runs for only 25 ms in every 100 | the same |
| `all-disks` ¹ | all five disks of a shard are equally slow | no change of leader |
| `calm` | none, for five minutes; `--seconds 1800` makes it half an hour | credit p99.9 within 5% of p99; no change of leader |
| `zone-lost` ³ | two seats of every committee fall silent for good | no credit over 3 s; from 5 s on, credit p99 within 10% of calm |
| `zone-lost-restart` ³ | the same, and then a clean restart of a leader | no operator; a write within 1 s of its start |
| `distant-zones` ² | round trips of 30, 40 and 60 ms, with the clients in one zone | credit p99 of 1,750 ms; no change of leader |
| `rolling-restart` | every node is restarted cleanly in turn | credit p99 within 5% of calm |
| `cut-off-from-main` ² | a shard is cut off from the main shard for 8 s | what it could have proved is final within 1 s of healing |
| `silent-deaths` ³ | a follower of each shard dies every 5 s, and is started 3 s later | credit p99 of 2,000 ms, or 1,600 ms with segments |
| `repeated-restarts` | a follower is killed every 10 s, on one shard at 8,000 a second | at most 20 MiB is replayed, for a checkpoint every 16; not healthy before that is done |
| `committee-restart` | all five are killed and started, under that load | a write within 1 s of their start |

1. No drill needs root. These need Linux with unprivileged user namespaces, `unshare` and `ip`, and also `strace` for a disk or `tc` for lost packets.
   Where such namespaces are forbidden, as by default on Ubuntu 24.04, run them with `sudo`.
2. All traffic goes through relays in the lab's process, in the calm run too, which adds to every wait. A relay accepts bytes at once,
   so TCP itself sees neither a delay nor a cut.
3. A silent machine is a frozen process. Its kernel still accepts connections, and its disk loses nothing, so this does not replace a real loss of power.

## A shard loses its majority

Three followers of one shard are killed, which is the hard case because its leader has yet to find out. After
24 ms the leader refused writes with "no majority", and a refusal took 2 ms. Its clients gave up on 25,280
payments, none of which had any effect.

The surviving follower redirects clients to that leader until the leader steps down and
[tells it so](../decisions/043-recovery.md#a-leader-that-steps-down-says-so). Both said "no majority" after 848 ms, in one run with `--quick` on a
busy machine. That has not been timed at full size.

The other shards went on, and took payments to it. The three were started again after 20 s, and the last of
those 7,505 credits came 1.07 s later. The shard went on refusing its own payers for another second, until its
old blocks were anchored.

![shard-down](plots/shard-down.svg)
