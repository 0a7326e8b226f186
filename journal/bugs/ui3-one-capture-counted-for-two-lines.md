# UI3. One capture was reported as the payment of two lines

## How it showed

**Found by** an independent test of the fixes to clients. A hold with `jan/rent` was captured for 50 with `feb/rent`. A file with both lines exited 0 with "2 paid earlier", and the payee had 50.

## Cause

The fix of [UG2](ug2-capture-with-a-reference-refused-its-file.md) counts a capture under both references, and nothing kept two lines from claiming it.

## Fix

The hold's line is refused if the capture's own reference is another line's.

## Test

`one_capture_is_not_the_payment_of_two_lines`.
