# 062. Three regions

## The problem

At 64 shards in three regions, with round trips of 20, 60 and 70 ms, the loss of the leaders' region took credits to 8.3 s. Finality fell a second time in the fourth second, and nobody knew why. The region's return was another outage.

## Two ways to have regions on one machine

`kedge-lab regions` times a steady load in the simulator. Its time is exact, and it leaves out processors, TLS and the clients' own distance. `kedge dev --regions` holds back messages between real processes.
Delaying packets in network namespaces is truer to TCP, but needs root, so it was not chosen.

All figures here are simulated, from one run each.

## Split votes

With six shards the drill showed a longest credit of 5.4 s, and an acknowledgement of 3.8 s. With three members left, an election needs every vote. A member that had granted a pre-vote waited 50 to 100 ms before it campaigned itself, and the candidate needed 70 ms to hear the far region.
So campaigns crossed, and each fruitless vote lengthened the next timeout. In `scatter`, one leaderless shard delays a share of every other's payments. Region c also won two of seven elections, and gave those leads up 5 s later.

Now each priority draws its timeout from its own part of the range, and those waits grow by the round trip.

| `cut-off --seconds 2`, six shards | Longest acknowledgement | Longest credit | Most moves of a lead |
|---|--:|--:|--:|
| Before | 2,195 ms | 4,315 ms | 2 |
| After | 866 ms | 2,845 ms | 1 |

That is one cause of a slow recovery. Whether it was the cause on the real machines is not shown.

## The other changes

| Change | What it gains alone |
|---|---|
| The gatherer and verifiers are near the main leader, by measured round trips | With three shards of 256 accounts at 4,700 a second, whole proofs between regions fell from 118 bytes a payment to 0, and segments rose from 150 to 192. Credit p50 fell from 904 ms to 874. |
| All leaders are in one zone, with one second choice | Not measured again. On real processes, acknowledgement p50 had fallen from 43 ms to 26. |
| Leads go home 250 ms apart | Not measured alone |
| Timeouts of proofs, verifiers and anchors add the round trip | Not measured alone |
| A lead that has left one slow region does not leave a second | With links of 2 Mbit/s, a lead had moved three times in 22 s, and now at most twice |
| Reads go to the member that answers soonest | Not measured. A unit test shows that over 98% go there. |

Regions are known by round trips and not by name, so nothing new is in the roster, and a client needs no setting. A list of preferred zones was not needed: with seats 2+2+1 the second choice is the other zone of two.

## 64 shards

    kedge-lab regions cut-off --shards 64 --verifiers 6 --rate 10 --seconds 12

That took 8 CPU-minutes and 23 GB. It ran before [silent seats were excused sooner](063-the-second-fault.md).

| ms | Acknowledged, p99 | Longest | Credited, p99 | Worst shard's p99 | Longest | Moves of a lead |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 29 | 31 | 1,042 | 1,085 | 1,122 | 0 |
| The first 10 s without a | 773 | 1,045 | 2,594 | 2,877 | 2,978 | 1 |
| The next 12 s | 80 | 81 | 1,597 | 1,632 | 1,707 | 0 |
| 24 s after its return | 30 | 113 | 1,140 | 1,218 | 1,417 | 1 |

## Real processes

This alone is not simulated. It is one run of a debug build on a loaded machine: `kedge dev --regions --proof-ms 100`, with `scatter` at 200 a second for 24 s. Region a's processes were frozen for 11 s.
The longest acknowledgement took 977 ms, and the longest credit 2,266. Every balance was right, and each lead moved once and went home once. In calm, acknowledgement p99 was 54 ms, with the 8 ms rounds of `kedge dev`.

## Wrong guesses

- With two shards, calm p99 was 1,251 ms, and proofs still crossed regions. The likely cause is that half of each block is then one bundle of credits, which cannot be cut. One prover ends late, so the proof counts as a second attempt, and goes to four verifiers. With six shards p99 was 1,116 ms, and few proofs crossed.
- The first model of congestion put all traffic in one endless queue, so heartbeats waited for seconds and Raft itself kept electing. TCP keeps a backlog at its sender, so now only bulk waits for more than 150 ms.
