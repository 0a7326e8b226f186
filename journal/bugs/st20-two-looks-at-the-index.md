# ST20. A statement could begin with the lines of an earlier stay

## How it showed

**Found by** whom is not recorded.

It was found by reading, and a test then showed it. It needs a lost block that adopted the account's bucket, and an index that is built again during the question.

## Cause

`Past::stay` looked at the index twice: for the bucket's moves, and then for the last block that had been skipped. If the index was cleared in between, the first look
lacked the adoption and the second lacked the hole. The stay then seemed to begin at genesis, and the statement was given where it should have been refused.

## Fix

One look gives both the moves and the skipped blocks.

## Cost

None.

## Tests

- `a_stay_whose_start_is_lost_does_not_begin_at_genesis_because_the_index_is_built_again`

## Review

An independent review read the change, ran its test, and found nothing to mend.
