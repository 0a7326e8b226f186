# 331. Opening by number still answers at the acknowledgement

`kedge open` and Python's `open_accounts` answer before the opening is final. If a rebuild loses it, the number is free again, and whoever gets it next also gets the payments that were meant for the first owner. The dealer's fresh ranges do not help, since the operator chooses these numbers. It takes an operator who gives one number out twice.

| Option | Why, or why not |
|---|---|
| Wait for finality by default, with `--wait acknowledged` | Built, and its tests passed. A released script that opens accounts while proofs are stalled then fails, so it was taken out. |
| Wait for a while, and succeed anyway with a warning | Finality lags just when blocks are likeliest to be lost. |
| Wait in the HTTP and gRPC doors | They are documented to answer at the acknowledgement, and give the block to wait for. |
| **Leave it** | Chosen, and the bug stays open. `kedge balance --anchored` shows whether an opening is final. |

`an_opening_by_number_succeeds_only_once_it_is_final` is expected to fail.
