# CL4. `pay --stdin` dropped lines in silence

## How it showed

**Found by** an independent review of 38db579.

With the payee's shard down, 256 of 600 lines were sent, and nothing mentioned the rest. With a declined first line and a bad second one,
the command exited 3, and never named the second line or the third.

## Cause

It stopped reading at a late payment, and took that for the end of its input. And the worst outcome replaced the error that named the line.

## Fix

Whenever it stops early, it says from which line on nothing was sent. Each line that did not go through is named, with its nonce.
The JSON has `line` and `unsent_from_line`. Unsent lines raise exit 3 to 4, and the last sentence no longer speaks of "the order" when there are many.

## Cost

None but the changed exit code.

## Tests

- `lines_that_were_never_sent_are_named_when_a_credit_is_late`
- `a_bad_line_is_named_even_if_an_earlier_one_was_declined`
- `json_ties_each_payment_to_its_line_and_names_the_first_that_was_not_sent`

## Review

An independent review read the fix and ran its tests again. It found nothing.
