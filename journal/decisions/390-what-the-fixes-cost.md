# 390. What the fixes cost

## The question

Many fixes of 249b0461 add reads or waits. They are kept whatever they cost, but the cost should be known.

## Method

Release builds of 249b0461 and 196816a0 ran in turn, three times each, alone on 32 EPYC cores. The ledger was `kedge dev --shards 2 --accounts 100000 --custodial`. The load was `kedge bench --workload peak --rate 10000 --seconds 15 --seed 1`, first with `--keyed`. All 150,649 payments were credited in every run. CPU is from `/proc`, and that of the nodes is mostly proofs. The pause is the median of `kedge-lab scenario leader-killed --quick`.

| Measure | 249b0461 | 196816a0 |
|---|--:|--:|
| Credit p99 by nonce, ms | 1005, 1009, 1012 | 1001, 1013, 1002 |
| Credit p99 by key, ms | 995, 1002, 1004 | 982, 985, 990 |
| Nodes' CPU a payment by nonce, µs | 887, 922, 912 | 891, 938, 900 |
| Nodes' CPU a payment by key, µs | 888, 902, 902 | 923, 977, 941 |
| Teller's CPU a payment, µs | 136, 153, 155 | 160, 181, 169 |
| Pause when a leader is killed, ms | 32, 34, 33 | 31, 31, 30 |

## What it shows

By medians, a payment by key takes 4% more CPU at the nodes and 11% more at the teller. Nothing else got worse.

It does not show reads, wide links or a ledger at its limit. The second keys of payments to names, and the store's parity, came after 196816a0.

## Again at 692be6c6

The method was the same, and 249b0461 was run afresh. All 150,649 payments were credited in every run.

| Measure | 249b0461 | 692be6c6 |
|---|--:|--:|
| Credit p99 by nonce, ms | 1008, 1007, 1009 | 1004, 1005, 1005 |
| Credit p99 by key, ms | 953, 1312, 961 | 970, 967, 1011 |
| Nodes' CPU a payment by nonce, µs | 890, 892, 910 | 901, 923, 907 |
| Nodes' CPU a payment by key, µs | 870, 901, 902 | 935, 930, 935 |
| Teller's CPU a payment, µs | 131, 161, 162 | 167, 162, 166 |
| Pause when a leader is killed, ms | 33, 35, 30 | 31, 27, 31 |

By medians, a payment by key still takes 4% more CPU at the nodes. It takes 3% more at the teller, its credit p99 is 1% longer, and a payment by nonce takes 2% more CPU, but the runs of 249b0461 differ among themselves by more than these three. The cause of the one p99 of 1312 ms was not sought.
