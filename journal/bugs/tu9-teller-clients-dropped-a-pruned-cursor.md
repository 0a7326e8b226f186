# TU9. The teller's clients dropped the cursor of a pruned statement

## How it showed

**Found by** a reading of the clients. A teller answers a statement whose start is pruned with 409, and the `from` of what is left. Python and TypeScript raised `ReadFailed` with that cursor only in its words, so a program could not read the kept lines oldest first.

## Cause

Neither read the problem's `from`.

## Fix

Python raises `Pruned`, which is a `ReadFailed` with a `cursor`. TypeScript's `ReadFailed` has a `cursor`. The reason is still `not_kept`.

## Tests

`test_what_is_pruned_is_never_taken_for_unpaid_or_for_the_whole`, and TypeScript's "a statement whose start is pruned says where the rest begins".
