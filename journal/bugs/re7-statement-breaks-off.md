# RE7. A statement that broke off lost its first lines

## How it showed

**Found by** an independent review of 38db579.

An account's second home was down. `kedge statement` printed nothing, and said to go on with `--from 1:0.0`. The payment of 7,000 in the first home was in neither output.

## Cause

The lines were printed only at the end, and an error threw them away. Its advice was about the page that had failed.

## Fix

The command prints the lines that it has, with their `next`, and then fails. That covers a later home that has pruned, too.

## Cost

A script can now get lines on stdout together with exit code 1.

## Tests

`a_statement_that_breaks_off_and_is_taken_up_as_advised_has_every_line`

## Review

An independent review read the fix and ran its tests again. It found nothing.
