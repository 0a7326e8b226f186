# 331. Opening by number waits for finality

`kedge open` and Python's `open_accounts` answered at the acknowledgement. The operator then tells the owner its number. If a rebuild loses the opening, the number is free again, and whoever gets it next also gets the payments that were meant for the first owner. The dealer's fresh ranges do not help, since the operator chooses these numbers.

The options were reasoned, and only the chosen one was built.

| Option | Why, or why not |
|---|---|
| Leave it | Every other command succeeds by default only with what is final. |
| Wait for a while, and succeed anyway with a warning | Finality lags just when blocks are likeliest to be lost. |
| Wait in the HTTP and gRPC doors | They are documented to answer at the acknowledgement, and give the block to wait for. |
| **Wait by default in the command and in Python** | Built. `--wait acknowledged` and `wait_for="acknowledged"` answer at once, as before. |

It costs a proof's time for each call. A program that opens accounts while proofs are stalled must now ask for the acknowledgement.

The command needs only the account's shard. It takes a final height only from a committee whose last loss it knew of before it asked, and otherwise asks again, which is harmless. Python has no such word, so it waits until the accounts exist at an anchored height, and then asks again whose they are.

Rust's `open_accounts` is documented to answer at the acknowledgement, and stays so. `open_accounts_until` can wait.

## Tests

- `an_opening_by_number_succeeds_only_once_it_is_final`
- `test_an_account_is_called_open_only_once_it_is_its_owners_for_good`
