# US1, US2. Two fresh seeds fail (open)

**Found by** a sweep of ce1a710b: 12,000 plain seeds and 3,250 harsh ones, about half of each at level 4, and 1,200 mixed ones.

| Id | `kedge-lab sim` with | What happens |
|---|---|---|
| US1 | `--harsh --strict --seeds 91040118` | A member's newest checkpoint is intact, but its state is not the anchored one. |
| US2 | `--mixed --seeds 91100024` | The run is stopped as a livelock. Run alone, it had not ended after 40 s. |

Neither cause is known, so either may lie in the ledger or in the simulator. No fix was tried, and neither has an expected failure.
