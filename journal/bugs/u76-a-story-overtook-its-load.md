# U76. A story's payment overtook the orders of its load

**Found by** the project's own tests, when a change shifted the simulator's dice.

## How it showed

`the_last_resort_brings_back_a_committee_without_two_dead_machines` met `NonceGap` with 2 other dice in 60.

## Cause

The test was wrong. It pays once from an account that its load still pays from, and the load holds one order in ten back on purpose. The leader then rightly refuses the later nonce.

## Fix

The payment waits until the load's orders of that payer are answered, which must take under 2 s. It must still be acknowledged at the first try.

## Tests

The same test passes with both of those dice. The other two tests of U76 are [not fixed](../decisions/384-the-checks-that-were-left.md).
