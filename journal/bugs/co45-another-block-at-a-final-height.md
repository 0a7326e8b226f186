# CO45. Old main disks took another block for the one that was final at its height

## How it showed

**Found by** whom is not recorded.

It was found by reading, and then shown in the simulator. The main leader proposes a block, and is cut off from its colleagues before any has it. They elect
another, and anchor the same header at the same height. Their four disks then go back, so the old leader's log is the best, and its block commits. The main shard
served, and signed a second block at that height, though the shard was up and had shown it the first. Five old disks can hold such a block too.

## Cause

[The check for old disks](../../docs/internals/rejoining.md#five-old-disks) compared only heights with an anchor, and only numbers with an edition of the roster. A main block
commits to its place in the log, so two that list the same headers still differ. And members signed each block that they had applied, even before that check.

## Fix

An anchor or a roster counts as missing if the member has made another block at its height, so the committee halts. A main member signs only while it serves.

## Cost

A main member that has restarted signs nothing until it has been checked, and has replayed its log.

## Tests

`a_main_block_that_never_committed_does_not_pass_for_the_one_that_is_final` fails without either half of the fix.
`an_amendment_that_never_committed_does_not_pass_for_the_one_that_is_final` is the case of the roster.

## Review

An independent review added the second test, and saw it fail when blocks are not compared. It found a sibling, [CO46](co46-another-block-at-an-amendments-height.md).
