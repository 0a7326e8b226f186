# YG1 to YG4. Four finds in the fixes of payout files and periods

**Found by** a tester of those fixes, before their release.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| YG1 | `--dry-run` with a `read` token was refused. | A lookup of keys takes the scope `pay`. | The label is then read from its block. |
| YG2 | With no key window, a payer with a cancellation and a payment in one block could pay no file. | Such a ledger refuses every lookup. | The same |
| YG3 | A closed period had no CSV once its account had moved to a shard that had pruned further. | `pruned` was taken for a failure, though a shard says so only once its time has passed the end. | It counts as closed. |
| YG4 | February, with `--after jan`, was called paid if January's lines had gone singly: with no key window, or under 4a168be5. | `--after` cleared nothing, since no payment showed that run. | A run's single lines have its tag as their salt. If no run of `--after` is seen, a line that any other payment matches is refused. |

## Cost

A dry run with a `read` token needs the object store for evicted batches. With no key window, a file that is run again asks one question for each line.

## What is left

Where January's lines went singly, a February with the same references and terms and no `--after` is still called paid. Its payments look like those made by hand, which are promised to count.

## Tests

- `a_dry_run_with_a_read_token_knows_each_batchs_file`
- `with_no_key_window_a_run_is_paid_once_and_the_next_is_not_called_paid`
- `test_a_period_is_closed_though_the_accounts_new_shard_has_pruned_past_its_end`
