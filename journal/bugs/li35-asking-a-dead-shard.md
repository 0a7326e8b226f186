# LI35. A stream of payments kept its client's processors busy while a shard was dead

## How it showed

**Found by** an independent review of [CL28](cl28-final-and-then-returned.md).

The review of [CL28](cl28-final-and-then-returned.md) fed `kedge pay --stdin` 3,500 lines for payees of a dead shard. The command kept three cores busy until the timeout.

## Cause

Each line asked the shard whether its payee exists, up to 4,096 at once. A dead member refuses a connection at once, so each read went round all five about thirty times a second.

## Fix

At most 64 lines ask a silent shard at once, and the rest wait for a turn (`pay/turns.rs`). Each shard has its own turns, so a dead one holds up no other. What is said of a line is unchanged.

The same 3,500 lines, with a timeout of 15 s on four busy cores, took 20 s of CPU before, and take 6 s now. That is one run of each.

## Cost

The Rust client is unchanged, so a program that starts thousands of its own reads of a dead shard still pays for each.

## Tests

`a_stream_asks_a_dead_shard_about_few_of_its_payees_at_once` saw 300 without the fix.

## Review

An independent review found no way to a false answer: a line that gets no turn ends as unknown. The turns held up a sound but distant shard too, which was [LI37](li37-turns-at-a-distant-shard.md).
