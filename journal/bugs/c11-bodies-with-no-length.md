# C11. Slow bodies with no length held up every other write

## How it showed

**Found by** an independent reading of the code against its libraries.

128 chunked posts that had sent one byte each made another token's payment wait 10 s.

## Cause

A body with no length reserved 4 MiB of a room of 512 MiB, and later bodies queued for it. The room was also given back before the body was dropped.

## Fix

Bytes are charged to their token as they arrive, until the body is dropped. A token may hold as much as is left free. Past that it gets 429, and nothing queues.

## Tests

`test_bodies_that_give_no_length_and_stall_hold_up_no_other`, `a_token_is_refused_at_half_of_the_room_until_its_bodies_are_dropped`
