# CL12. A batch over two shards stayed unknown for ever

## How it showed

**Found by** an independent review of 38db579.

A batch had a payer on each shard, and the signer did not own the second. The first order was paid. The second was unknown after every resend,
with all nodes up, while the documents said to resend until none was.

## Cause

Once one shard had answered, the client marked the rest as uncertain, and then ignored even a refusal for good.

## Fix

If the rest has had no lost attempt, a refusal for good ends it as refused. The front door used to turn one refused order into a refusal of
the whole call, which would now be false, so one order can have the new state `REFUSED`. Reads never give it, so the console is unchanged.

That state speaks for one call. The Python client believes it only if every attempt that may have had an effect said so, and never lets it
replace an earlier answer. Our first fix lacked that, and could have called a paid order refused.

## Cost

A new state in the protobuf and OpenAPI schemas. It carries no reason: sending the order by itself gives that.

## Tests

- `a_batch_is_settled_even_if_its_second_shard_will_never_take_its_part`
- `the_rest_of_a_batch_is_refused_only_if_no_attempt_was_lost`
- `test_a_batch_that_is_half_paid_is_neither_unknown_nor_refused`
- `test_one_order_of_a_batch_is_refused_only_if_every_attempt_says_so`

## Review

An independent review read the Rust client's half, and saw the queue's test fail once a lost stream no longer counted as a lost attempt.
