# 254. Bad links between regions, on real processes

A lossy region, a cut link and congestion had only been simulated, where each lead moves at most twice. **On real processes two of the three miss their targets.** Nothing was lost, and neither miss is mended.

| Fault | Options | Choice |
|---|---|---|
| Loss | `netem`; stalls in the relays; a BPF filter | The kernel has no `netem`, and a relay cannot make TCP back off. A filter drops a fifth of the packets into and out of the leaders' region. |
| Congestion | A token bucket in the relays; HTB | HTB, so that real connections compete for one queue of 100 ms. Each link carries 100 bytes a payment each way, which is less than the load. |
| A cut | | The relays between the two regions of two seats fall silent. |

The nodes add the round trips themselves, so TCP sees loopback's, and probably mends a loss sooner than it would far apart.

One run each of 71e6aae3, on 32 quiet cores, with four shards at 18,800 a second. The limits were set before the runs.

| Drill | Elections in one committee (2), and in all | Longest credit (10 s) | Credit p99 from the tenth second |
|---|--:|--:|--:|
| `regions-apart` | 0, 0 | 1.84 s | 1.58 s |
| `region-lossy` | **3**, 11 | **13.5 s** | 2.99 s |
| `regions-congested` | **7**, 19 | 35.9 s, with no target | 27.0 s |

An election that nobody wins counts too. Under loss no lead was seen to move more than twice, but the last left the lossy region only after 10.5 s. Under congestion the first shard was seen with a leader in four new terms.
The likely cause is the one that [062](062-regions.md) took for a fault of its model: heartbeats wait behind entries, and Raft elects. It was not traced.

The older drills, run at b3b0b9a7, [met every target](../runs/results/drills-b3b0b9a7.txt) but one: in a storm 74% of the capacity became final, against 85%.
