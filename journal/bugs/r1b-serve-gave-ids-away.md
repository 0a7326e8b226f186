# R1b. After `last-resort serve`, a lost transfer's id named another

## How it showed

**Found by** a reading of [decision 330](../decisions/330-one-fact-for-every-loss.md).

A shard went on from old disks while the main shard was down. Its next payment got the id of one that those disks lacked.

## Cause

Only `start` and `rebuild` noted a loss.

## Fix

For a shard, `serve` now gives the same suspension as `start`. A suspended shard answers reads, so it can still be backed up. It takes payments once the loss is in the roster.

The loss is noted only on the word of three members that the main shard has answered. A log that lacks a final block halts instead, so no final transfer gets a new id.

## Cost

At level 4, a shard that is told to serve takes no payments until the main shard is back and the operator has run `last-resort start`. Before, it took them for 10 s, until `limits.unanchored_ms` had passed.

## What no fix can reach

Old disks that lack no final block need no command at all.

1. Five members stop at some moment, and are restarted.
2. They acknowledge one more payment, and are restarted from copies of their disks at that moment.

Every disk in the ledger is then the same in both, so the next payment gets the same id. In the first it must be its payer and nonce, which is the lost payment's id in the second.

## Tests

- `a_shard_that_is_told_to_serve_from_old_disks_gives_no_lost_id_to_another`
- `test_old_disks_give_no_lost_transfers_id_to_another` is expected to fail.
