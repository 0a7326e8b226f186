# LI6. A rise in the cost of proofs aborted the deputy

## How it showed

**Found by** an independent review of 38db579.

A member ended with `overflow when subtracting durations`, when `kedge proof-cost` raised the cost about sevenfold during an election. Its
committee had just lost its leader.

## Cause

A new cost renewed the leader's turns at proving, but not the deputy's. The deputy then took a part of the new cost from the whole of the
old one.

## Fix

A new cost drops the deputy's turns too. They are made afresh in the next step.

## Cost

The deputy may give a proof out again.

## Tests

`a_deputy_outlives_a_rise_in_the_cost_of_proofs`.

## Review

An independent review read the fix, and found no fault. Everything else that holds a cost is renewed in the same call.
