# TY3, TX1. Two stops that fixes brought in (open)

## How it showed

**Found by** independent tests of the fixes of K40 and R1.

TY3: `accounts.bin` was out of reach for 3 s at all five members as they started. The shard stayed down, though the file was back. 249b0461 exits, and so recovers.

TX1: beside nodes of 249b0461, a new teller answered 503 for a payment to a name whose shard was down.

## Cause

A member without its starting accounts asks only its colleagues for them. A teller remembers a name only once members say that its opening is final, and old members cannot.

## Fix

None was tried. Restart the members, and upgrade nodes before tellers.

## Tests

None.
