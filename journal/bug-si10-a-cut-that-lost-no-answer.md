# SI10. A test cut a link that the answer did not take

## How it showed

`a_lost_answer_is_asked_for_again_and_the_source_is_not_blamed` failed with 7 of 41 sets of dice: the receipt that it meant to lose had arrived.

## Cause

The fault was the test's. It allows that some losses are mended only by a timeout. After a timeout, the destination pulls from a follower until the source's leader has answered
again, which takes up to 0.85 s. The next round cut only the leader's link, so a follower delivered the receipt, and no answer was lost.

## Fix

After a round with a timeout, the test waits a second, so that the next cut strikes the link that is in use. Its limits are the same, and it plays five seeds, its first among them.

## Cost

None.

## Tests

The same test. It passes with 21 sets of dice, each of five seeds.
