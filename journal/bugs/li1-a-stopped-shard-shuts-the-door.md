# LI1. Calls that waited for a stopped shard shut the door to all others

## How it showed

**Found by** an independent review of 38db579.

Shard 1 had no majority, and one token read its accounts 150 times a second. All 40 of that token's payments within shard 0 were refused at the same door.
With 4,200 payments to shard 1 waiting for their credits, the door took no new connection.

## Cause

A call keeps its places for as long as it waits, and no limit knew which shard it waited for.

## Fix

Each place is counted against the shard that its call is waiting for at that moment, and one shard gets three quarters of what the token could have.
A read, or a payment whose own shard has no room, is refused. A payment whose payee's shard has none is made, and answered once it is acknowledged.
The same holds for one HTTP/2 connection and one stream, but only once the shard has been silent for 5 s, because a surplus there merely waits.
Shorter timeouts in a crowded room were tried first, and taken out: they only raised the load that it took.

## Cost

One token can have 576 reads waiting for one shard at a door, where it had 768, and 73,728 orders, where it had 98,304. [limits.md](../../docs/reference/limits.md#calls-that-wait-for-one-shard) has the rest.
A payment can be answered as in flight before its timeout. One busy connection can be held up for about 6 s when a shard stops.
By arithmetic, a token that holds its whole share can be short of room when other tokens come, until its own calls time out.

## Tests

- `no_number_of_reads_that_wait_for_a_stopped_shard_shuts_out_a_read_of_another`
- `payments_to_a_stopped_shard_are_answered_at_once_before_they_hold_every_connection`
- `payments_to_a_stopped_shard_do_not_keep_the_whole_of_their_connection`
- The others in the gateway's `stopped.rs`

## Review

An independent review ran honest load with one token at one door of two healthy shards. None was turned away or answered early among 500 readers, 2,000 payers over HTTP/1.1, or
4,000 over gRPC. With 2,600 payers over HTTP/1.1, all waiting for credits, 921 of 7,800 payments were refused for 20 ms, and 61 were answered as in flight. Before the fix all were credited, so that is a cost.
`kedge bench` had every payment admitted with `peak` and `hot-merchant` at 5,000 a second, and `bulk` at 20,000. The machine was too busy for higher rates.
The review read that a payment which is answered early is never called refused.
