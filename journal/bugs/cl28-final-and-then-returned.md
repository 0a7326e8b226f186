# CL28. `--wait final` exited 0 for a payment that a silent shard would return

## How it showed

**Found by** an independent review of [CL25](cl25-final-then-returned.md).

Shard 0 was paused, and had no account 5000. `kedge pay 1 5000 5 --wait final` printed `in flight` and `final`, and exited 0. The money came back once the shard woke.
`--wait acknowledged` exited 0 even while that shard answered. This was what was left of [CL25](cl25-final-then-returned.md).

## Cause

Both stages are facts about the payer's shard, and only the payee's knows whether the payee exists. The command took that shard's silence for a yes.

## Fix

We first held that there was no fix, since finality must not depend on the payee's shard. That confused the stage with the exit code. The payment is still taken, and is
acknowledged and final as soon as ever, and the command says so at once. But it now exits 0 only once it knows that the money will not come back.

It knows that of the trial accounts, which the genesis opened, so `kedge restore` no longer takes their number from the topology unchecked. Of any other payee it asks the shard.
If there is no answer by the timeout, it exits 5, and says that the payment may be returned. That code already means "it stands, so do not pay again, and follow it".

`--stdin` names such a line and goes on reading, and those that wait take no room from the rest. So a stopped shard does not stop a stream's payments to the others.
`--file` has always looked its payees up first. The API and the libraries answer with the state `in_flight`, which claims nothing of the payee.

## Cost

With `--wait acknowledged`, a payment between shards now makes two reads before the command ends. While the payee's shard is down, either stage exits 5 after the timeout,
also for a payee that does exist, unless it is a trial account. A stream waits while 4,096 lines are in that state.

## Tests

- `a_wait_for_finality_does_not_succeed_with_a_payment_that_a_silent_shard_will_return`
- `a_wait_for_the_acknowledgement_does_not_succeed_with_a_payment_that_is_to_be_returned`
- `a_silent_shard_fails_only_the_lines_whose_payees_may_not_exist_and_stops_no_stream`
- `a_restored_ledger_does_not_take_it_from_its_topology_that_a_payee_exists`

The tests of backups began with this very payment, and expected exit 0. They now wait for the command to print `final`.

## Review

An independent review read each use of `--wait` in the tests, the checks and the pages, and followed the inquiry through moves, pruning and a payee that is opened late. It found no wrong exit code.
The tests of backups still demand the same receipts in flight. The test of the stream fails if a line that waits for its payee stops it. The first test above takes its whole timeout of 100 s.

It fed a stream 3,500 lines for a paused shard, and then for a dead one, between as many for a sound shard. Those were all acknowledged within 32 ms. With the dead shard,
the inquiries kept three of the client's cores busy until the timeout ([LI35](li35-asking-a-dead-shard.md)).

The number of trial accounts is believed, like the rest of the cluster file. No command but `init` and `restore` sets it, so do not raise it by hand. That became [CL43](cl43-too-many-trial-accounts.md).
