# LI94. A shard that waited for the main shard was said not to answer

The fix of [LI87](li87-no-majority-said-of-a-healthy-shard.md) caused it. Neither bug changed an outcome.

## How it showed

**Found by** an independent tester, on real processes.

The main shard was down, and all five members of a shard were restarted. They answered, and `kedge status` showed no leader. But each payment was refused as `unreachable`,
which points at the network. Before that fix, the reason was `no_majority`.

## Cause

The five elect a member, and all name it. It may not lead until it has heard from the main shard. The client took a named leader to mean that it had only yet to connect.

## Fix

The client also gives `no_majority` when the elected member says itself that it does not lead. That member gives the same reason if it is sent an order, unless it is catching up.

## Cost

A call that runs out of time between an election and the new leader's first commit has that reason again.

## Tests

`a_shard_whose_elected_member_cannot_lead_is_not_said_to_be_silent` fails without the fix. With the fix, the first case gave `no_majority` on real processes,
and none of 100 calls with tiny timeouts gave it on a healthy ledger.

## Review

Another independent tester reran the case on real processes, and all three calls gave `no_majority`. None of 100 calls with tiny timeouts gave it on a healthy ledger.
Beside one member that was cut off, 9 of 100 did, as before this fix. The test fails without the fix.
