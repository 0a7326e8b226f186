# SI10. A test cut a link that the answer did not take

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_lost_answer_is_asked_for_again_and_the_source_is_not_blamed` failed with 7 of 41 sets of dice: the receipt that it meant to lose had arrived.

## Cause

The fault was the test's. It allows that some losses are mended only by a timeout. After a timeout, the destination pulls from a follower until the source's leader has answered
again, which takes up to 0.85 s. The next round cut only the leader's link, so a follower delivered the receipt, and no answer was lost.

## Fix

A round that follows a timeout, and in which a follower has delivered the receipt, is not counted among the six losses. Wherever the old test passed, this one plays the same run.
Its limits are the same, and it plays five seeds, its first among them.

## Cost

None.

## Tests

The same test. It passes with 12 sets of dice, each of five seeds, and fails if the destination ignores a gap in a standing pull's answers.

## Review

The first replacement waited a second after each timeout, and so never lost an answer just after one. An independent review took the wait out, and wrote the fix above.

A second review compared it with the original, line by line. Seed 0, the six losses, the 30 ms cut and every limit stand. The only round that it passes over is one at which the original would have failed,
and in which nothing was lost. Two such rounds cannot follow each other, and the source must not be blamed in one.
