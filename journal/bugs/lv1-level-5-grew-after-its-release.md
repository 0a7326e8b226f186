# LV1. Level 5 grew after it was released

## How it showed

**Found by** a comparison of the tree with 4a168be5, before any build with the fault was released.

A ledger of 4a168be5 is at level 5. The next build took that level as leave to make new steps, amendments, annexes, preloads, probes, link frames and passes, which 4a168be5 cannot read. So the two builds could not run side by side, and there was no way back.

Two rules had also changed for bytes that level 5 already had:

- A batch of 64 or more requests was checked against a signature of its hash. A long batch that 4a168be5 had signed and stored no longer passed.
- A request with steps in several buckets travelled. In 4a168be5 it leaves its key unused, so the same log gave another state.

## Cause

That work began while level 5 was still open, and the release was cut from under it. No test had a ledger of the released level 5.

## Fix

All of it waits for level 6, and the two rules go by new bytes ([800](../decisions/800-level-6.md)).

## Tests

`testing/frozen/test_level_5.py` and `test_roll.py`, the frozen ledger and corpus in `testing/frozen/4a168be5`, `every_promise_holds_while_a_ledger_that_began_at_level_5_switches_in_a_storm`, and the tests of `encoded_requests`, annexes and passes.
