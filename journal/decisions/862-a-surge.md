# 862. A surge costs those who make it

## The problem

At full size on 6b93d850, 2,000,000 payments a second came for 12 s on top of a steady 300,000, with reads. Tellers paid about 1,500,000 a second for six seconds, and then half of that. The backlog took 35 s, and the steady callers' p99 was 10 s.

| Counted by tellers and generators | |
|---|--:|
| Payments | 37.5 million |
| Answers to payments | 52.6 million, of which 21.4 were replays |
| Calls that `--balance` diverted | 103 million |
| Connections shed | 89,751 |

**Two answers in five were to calls that the balancer had made again.** A busy teller is late with `/livez`. The balancer then took it for down, ended its open calls, and made them at the others. [700](700-the-full-size-under-faults.md) had suspected that. The cost of refusing reads and of handshakes was not measured apart.

## Three changes

| Where | Change |
|---|---|
| The balancer | Any bytes from a teller are a sign of life. No connection is dialled while an earlier dial is late. |
| A teller's door | Only a connection of HTTP/2 with a large backlog is shed: at least half of the backlog that the usual byte waits in. Any other is shed after 4 s. |
| A teller's line for a shard | Once the shard has been busy for two seconds, the newest unsent payments beyond three seconds of its pace get 429. |

A fixed size was rejected for the door, since a steady connection at full size holds more than a surging one on a small ledger. A plain mean was too, since pings and window updates drag it down.

## Results

[860](860-the-latest-credits-under-faults.md)'s rig had two shards, and all its tellers on one core. A steady 1,000 a second met a surge of 20,000 for 8 s, with reads. Each row is **one run,** at a load of 50 to 70.

| Tellers | Build | Replays, of two tellers' answers | The surge was paid after, s | Steady callers' latest, s: due during the surge, and after it |
|--:|---|--:|--:|---|
| 6 | 6b93d850's balancer | 28% | 31 | 4.5, 7.9 |
| 6 | The new balancer | 1.4% | 23 | **15.7,** 10.5 |
| 4 | The new balancer | 2.7% | 29 | 24.0, 18.7 |
| 4 | And small backlogs are shed after 1 s | 7.5% | 26 | 5.6, 11.4 |
| 4 | **After 4 s** | 4.2% | 27 | **2.4,** 11.3 |

The new balancer alone made the steady callers' waits longer. Their shed connections then waited in the listen queue behind the surge's, which is why the door changed.

The line's change ran in turn with the build before it, three times each, at a load of about 200:

    scripts/overload.py --dev '--shards 2 --proof-ms 20' --bench '--workload bulk' --threads 2 --steady 12000 --burst 200000 --seconds 10 --after-seconds 20

| | Payments that ran out of time | Waits were normal after, s | The backlog needed, s |
|---|---|---|---|
| Before | 0, 0, 281 | 6, 7, 10 | 1.2, 1.3, 9.3 |
| After | 0, 0, 0 | 4, 8, 9 | 1.3, 1.2, 1.0 |

That shows no harm, and little else. In virtual time, with 60,000 payments at once on a shard that takes about 5,500 a second, 2,670 ran out of time before, and none does now.

## What failed

K39 proposed that a refusal in HTTP/1.1 keep its connection. Behind HAProxy with no limit, a teller with a fifth of a core paid 731 a second as it is, and 708 with that. It had refused nothing in either run, so refusals are not the cause. With nginx it paid 1,221 and 1,337, and with HAProxy limited to 2,000 it paid 1,496 and 2,085. Those are single runs at a load of about 100, and the change was not kept.

## What is left

- As a surge's backlog thins, its connections become as small as a steady caller's. One that is shed then waits up to 10 s to be accepted again.
- Steady callers that send large batches share the surge's line, and some waited 14 to 17 s through their retries.
- A leader still admits a surge's first two seconds in full, and K39 stands.
- None of this has run at full size.
