# SE2. Calls that one token gave up on kept every other token waiting

## How it showed

**Found by** an independent review of 38db579.

One token sent status questions with a deadline of 1 ms for 10 s, and left. The operator's next question waited 53 s.

## Cause

A call booked its part of the shared pace, and then slept. If it was dropped in its sleep, its booking stayed and its token's next call booked
behind it. So one token could book any length of the future.

## Fix

A token's turn remembers when its last booking is due, and its next call waits for that before it books. Each token is so at most one instalment ahead.
Nothing is refunded, because a cancelled call has cost its processor time.

## Cost

A call can wait for the one instalment of its own token's cancelled call.

## Tests

- `calls_that_one_token_gives_up_on_do_not_keep_another_waiting`

## Review

An independent review read the fix, for calls that are dropped between instalments too, and found nothing.
