# 665. What the newer calls cost

Entries, sub-accounts and the newer calls on holds had never been timed. `scripts/calls.py` now measures them with the other calls, checks every answer and every balance, and takes the build as an argument.

These are from `scripts/calls.py entries holds`, on a heavily loaded machine. They are the CPU of teller and nodes, in plain payments.

| Call | 1,000 calls | 10,000 calls |
|---|---|---|
| Opening a sub-account | 2.3 | 1.8 |
| Paying by label | 2.0 | 1.2 |
| A leg of an entry of 2 | 1.5 (1.8 in another run) | 0.9 |
| A leg of an entry of 16 | 0.4 | 0.6 |
| A hold | 2.2 | 1.5 |
| Adjusting it | 1.9 | 1.2 |
| Capturing a part | 2.4 | 1.9 |
| Capturing the rest | 2.9 | 1.7 |
| An expiry, among 5,000 and 50,000 | 0.7 | 0.4 |

Only the long entry's leg cost more at the larger size, and it is well within the goal of 1.5. So nothing was changed. The short entry's leg missed that goal in one short run.
