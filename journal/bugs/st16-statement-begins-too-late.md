# ST16. A statement silently left out lines while lost blocks were returning

## How it showed

**Found by** an independent review of [ST11](st11-one-lost-block-costs-all.md).

An account's bucket arrived on a shard in blocks that only a dead member had. That member came back, and a colleague fetched the
blocks. For up to a second, the colleague gave the account's statement from block 8 on, where the truth began at block 2, and
did not say that anything was missing. An independent review of [ST11](st11-one-lost-block-costs-all.md) found it.

## Cause

If the block that adopted a bucket is skipped by the index, a statement begins at the last skipped block that it can have been.
That relied on the read of this block to fail. But the archive has a returning block before the index is built again.

## Fix

A stay now says whether its beginning is such a guess. A statement that would begin there is refused, whatever the archive has.

## Cost

None. The refusal ends when the index has been built again.

## Tests

- `a_statement_leaves_out_no_line_while_the_blocks_of_its_beginning_return`

## Review

An independent review read the fix and the other uses of skipped blocks. A statement reads every skipped block from its cursor on, so one that has
returned gives its lines, and one that has not gives a refusal. The older test of one lost file keeps its cases and assertions.
