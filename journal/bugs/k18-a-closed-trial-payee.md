# K18. `kedge pay --wait acknowledged` exits 0 for a trial payee that is closed

**Fixed** by [decision 482](../decisions/482-exit-0-means-credited.md), which gave up what the manual had promised of trial accounts.

## How it showed

**Found by** a review of the exit codes. The payee was a closed trial account on a stopped shard. The command exited 0, and the money came back later.

## What failed

A build in which `payee::is_known` is always false waits for a trial payee's credit, as for any other. The expected failure below then passed. But `a_silent_shard_fails_only_the_lines_whose_payees_may_not_exist_and_stops_no_stream` failed: `kedge pay 1 2 5 --wait final`, to an open payee on a stopped shard, failed at its timeout. The released manual promises exit 0 there, and fault trials rely on it. It was not committed.

## Why no design could keep that promise

Account 2 pays the trial account 3 with `--wait acknowledged`, while all of 3's shard is stopped.

1. Account 3 is open. The manual promises exit 0.
2. Its shard acknowledged a closing of account 3, and stopped before it told any other shard. The money will come back, so exit 0 is wrong.

Only the stopped members' disks differ, so every running node gives the same answers in both. The ledger could make the second history go away, but only by refusing to close trial accounts, by crediting a closed account, or by undoing an acknowledged closing. Each breaks another released behaviour, and none was built.

Only trial money is at stake, and only with a `--wait` that asks for less than the credit. [Decision 285](../decisions/285-what-a-file-or-a-silence-shows.md) narrowed it.

## Test

`a_payment_to_a_trial_account_on_a_stopped_shard_succeeds_only_if_it_may_be_in_flight`
