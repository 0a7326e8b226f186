# U15, U35, U36. A wrong balance, and runs that did not end

**These are open, and have not been reproduced.** Each was seen once, in load runs on a starved machine.

They were tried again with a release build, on a machine with a load of 50 to 150.

| Try | Runs | Result |
|---|--:|---|
| `regions-congested` on two shared cores: 2 shards, 6,000 a second, 30 s | 4 | Credits took up to 54 s in the first. All 240,215 payments were credited each time, and balances and audit were exact. |
| `bulk` at 380,000 for 5 s, on one shared core | 4 | Each ended in 32 to 39 s, with no wrong balance. |
| Keyed batches at 220,000, likewise | 4 | Each ended in 77 to 79 s, with no wrong balance. |

Keyed runs warned that their drain ended before all that was acknowledged had been anchored. A payment just afterwards became final. So the runs of U35, which were stopped within 60 s, may only have been draining.
