# K18. `kedge pay --wait acknowledged` exits 0 for a trial payee that is closed

**Open.** No fix keeps what the released manual promises.

## How it showed

**Found by** a review of the exit codes. The payee was a closed trial account on a stopped shard. The command exited 0, and the money came back later.

## Why it stays

The manual promises exit 0 for an open trial payee whose shard is stopped, or whose credit waits for a proof. Fault trials rely on that. Until the credit arrives, the command sees the same whether that payee stays open or not. So one of two released behaviours would have to go:

| Option | What it breaks |
|---|---|
| Wait for the credit, as for any other payee | Every script that pays between trial accounts while a shard or the main shard is down |
| Refuse to close trial accounts | Every script that tries closing on `kedge dev` |

Only trial money is at stake, and only with a `--wait` that asks for less than the credit. So users would lose more than they gain. Neither option was built. [Decision 285](../decisions/285-what-a-file-or-a-silence-shows.md) has the narrowing that was.

## Test

`test_a_payment_to_a_closed_trial_account_on_a_stopped_shard_does_not_exit_0` is expected to fail.
