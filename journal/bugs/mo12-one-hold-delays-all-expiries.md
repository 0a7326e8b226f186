# MO12. One hold that needed a stopped shard delayed all expiries of a healthy one

## How it showed

**Found by** an independent test of holds, exchanges and limits.

A bystander's hold was released 27 s late, or not until the other shard was back.

## Cause

A look waited for every release of a page, and each look began with the oldest.

## Fix

While a look takes long, others run beside it, which give each page 2 s.

## Cost

A backlog of expiries is looked at twice.

## Tests

`a_release_that_needs_a_stopped_shard_holds_up_no_later_expiry`, for the quicker look. That the server starts one has no test, which would be timed.
