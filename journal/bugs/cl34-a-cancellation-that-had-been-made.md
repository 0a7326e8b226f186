# CL34. A second `kedge cancel` said that "it had already been made"

## How it showed

**Found by** whom is not recorded.

`kedge cancel 1 0` was run twice, as it advises after exit 6. The second run printed `cancelled; in block 1; it had already been made`.
Those are the words for a payment that went through, so a reader could skip one that had not. The exit code was right.

## Cause

Every replay but that of a decline had the one sentence, which was written for payments.

## Fix

It says "it had already been cancelled".

## Cost

None.

## Tests

`a_cancellation_that_is_run_again_does_not_say_that_anything_was_made`

## Review

An independent review found the same words in the message of exit 9, and mended them: see [CL29](cl29-resends-with-and-without-the-salt.md).
