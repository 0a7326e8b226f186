# 292. Single calls had not regressed

One payment a call at 40,000 a second, through a teller on two cores, was carried in [090](090-what-tellers-carry.md) and had a p99 of 3 to 12 s in [256](256-the-last-figures-on-one-machine.md). **The guess that the teller had become dearer was wrong. The hosts differed.**

Every run here is `keyed.py`'s `singles` for 9 s, without the check of balances, alone on a virtual EPYC machine without IFMA. Within a table the builds took turns. CPU is the teller's over 3 s of steady load, so it has no handshakes.

| Build and host | CPU a call, µs | Acknowledgement p99, ms |
|---|---|---|
| a908fe0b, first host | 57, 66, 60 | 4,948, 8,196, 6,046 |
| 17a45b4b, first host | 65, 65, 70 | 5,538, 5,100, 6,308 |
| 17a45b4b's teller, second host | 43, 48, 46 | 72, 1,028, 657 |

Two cores allow 50 µs. So the same teller just keeps up on one host, and falls behind on another. The later build may cost a tenth more than the earlier, which three runs cannot show.

In a profile the kernel has 35%, allocation 8% and copying 3%, and no function has 5%. Functions that only touch a connection's state rank high, which suggests cache and TLB misses over 2,000 connections. Shorter log rounds, 4,000 connections and other cores for the teller changed nothing, in one run each.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| The teller prefers X25519, as nodes do. It had chosen P-384 whenever a caller offered it. | 2.87 s of CPU to start and take 2,000 connections | 1.03 s, in one run each |
| Rare questions are boxed, so that a call does not copy a future of 14 KB or more. | 43, 48, 46 µs a call; p99 72, 1,028, 657 ms | 54, 48, 47 µs; 3,766, 986, 273 ms: **no gain** |
| The same, at 32,000 payments a second with reads | 465 MB at most | 321 MB, in one run each |
| The teller has huge pages. | 54, 48, 47, 47, 45, 50, 47 µs; p99 3,766, 986, 273, 340, 272, 2,298, 805 ms | 45, 42, 46, 45, 44, 47, 44 µs; 224, 146, 358, 55, 77, 712, 88 ms |

`keyed.py` counts handshakes in a call's CPU, so P-384 had added 5 µs to each call of a run of 9 s.

Huge pages saved CPU in all seven pairs, and cost 25 MB. Nodes go without them for their memory budget, and the allocator reads that choice before `main`. So `kedge teller` starts itself again with `MIMALLOC_ALLOW_THP=2`, unless that is set. Setting it in the deployment files would have left the default slow, and advising the allocator's arena afterwards needs unsafe code.

The target has a margin of about a tenth on a good host, and will still be missed on one like the first.
