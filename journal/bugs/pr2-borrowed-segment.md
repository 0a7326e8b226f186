# PR2. The forger raised a false alarm over a borrowed segment

## How it showed

**Found by** a run of `kedge-lab tamper`.

`kedge-lab tamper --cases 2000 --seed 1799139971` exited 1, with one case "not as expected". The forgery was rejected, but for its list of inputs and not for its chain of roots.

## Cause

The test was wrong. Block 6 ended with a segment that changed no state, and the forger put one of block 7 in its place, which began at the same root.
That joins up, and only the header's list of inputs tells.

## Fix

That kind of forgery expects the same reasons as dropped, repeated and reordered segments, which already allowed for this. It must still be rejected.

## Cost

None. The kinds that must break the chain still demand that very reason.

## Tests

`a_borrowed_segment_that_joins_up_is_no_false_alarm`

## Review

An independent review read the change. The forgery must still be rejected, for a reason that is true of it.
But the test passed with the fix taken out, as its seed no longer drew the case. It now also forges until a segment joins up, and fails if none does.

A second review read the new test. It keeps the 2,000 cases and their seed, and the cases that it adds must pass as well.
