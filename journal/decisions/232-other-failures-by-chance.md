# 232. Other failures by chance

After [230](230-a-refusal-is-an-answer.md), the tests of the command ran whole twice at loads of 150 to 520, once with every lead first given to seat 1. `testing.review --quick` ran twice. No test's limits changed.

| What failed | Cause | Change |
|---|---|---|
| The review's `a token to pay must not move` | A write that takes over 300 ms goes to a second member too. A refusal for good from one ended it as unknown, since the other had not answered. Openings and payout files share that code. | The other attempts are heard out, unless one is at a silent member. |
| `no_payment_fails_while_buckets_move…` | A shard gave the map of its open block with the populations of its last sealed one, so `rebalance --plan` counted a bucket that had just arrived as empty. | It counts what the open block has adopted. |
| `orders_that_need_a_stopped_home…`, at a load of 400 | Probably that a lookup in a former home counted as a search, so its 410 went four at a time. | It takes places for the disk, so 32 fit. The test then passed at a load of 450 to 520. |
| None; found by reading | The S3 server's eight ports were free for other tests during the seconds before it listened. | They stay reserved. |
| None | CI's four sweeps have 128 threads. At a niceness of 10 they weigh as much as 14 ordinary threads, beside the tests' provers at 5. | They run at 19. |

The review's other failure is in [231](231-no-leader-behind-forged-links.md).

**Not mended.** `payments_go_on_and_no_old_answer_changes_while_s3…` once waited 120 s in vain for the first index file to be evicted, at a load of 300. The blocks had gone, but merges were 100 heights behind.
The shortest span is always merged first, so while merges lag, no file becomes full, and only full ones leave.
