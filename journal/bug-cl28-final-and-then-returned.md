# CL28. `--wait final` exits 0 for a payment that a silent shard will return

## How it showed

Shard 0 was paused, and had no account 5000. `kedge pay 1 5000 5 --wait final` printed `in flight` and `final`, and exited 0. The money came back once the shard woke.
This is open. It is what is left of [CL25](bug-cl25-final-then-returned.md).

## Cause

Finality is a fact about the payer's shard, and only the payee's knows whether the payee exists.

## What was tried

The command asks the payee's shard, and waits three seconds for it. Waiting longer would make `final` the same as `credited`, and would let a stopped shard
hold up the finality of the others. So there is no fix that keeps the stage's meaning. What the command prints is true, and only `credited` says that the payee has the money.

## Tests

`a_wait_for_finality_does_not_succeed_with_a_payment_that_a_silent_shard_will_return`, which is expected to fail
