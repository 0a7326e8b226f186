# TZ3. Parity is not made again after a signed loss (open)

## How it showed

**Found by** an independent test of the fix of K1.

Evicted blocks were lost, and the loss was signed. One later flipped bit in that folder lost another block.

## Cause

A stripe's parity still counts the lost block, so it can mend no other.

## Fix

None was tried. The stripe should be summed again without the lost block.

## Tests

None.
