# CO46. Old main disks signed another block at the height of an amendment

## How it showed

An independent review of [CO45](bug-co45-another-block-at-a-final-height.md) found it, in the simulator. The main shard's disks are copied, the roster is amended, and
no shard makes a block. The disks then go back. The main shard served, and signed a second block at the amendment's height, though the shard was up and had the evidence.

## Cause

A main block that amends the roster is in no shard's anchors, so the answers to [the check for old disks](../docs/rejoining.md#five-old-disks) did not show it.
The roster came separately, when some node next compared editions. That can be seconds later, and the check did not wait for it.

## Fix

The question now names the asker's edition. A shard's member that knows a later one sends that evidence and no answer, so the asker checks it first.
An edition also counts as present only if the main block of its evidence has been made.

## What was tried

**This bug is open** in what that leaves. One answer counts for a whole shard. If it comes from a member that has missed the amendment, and no node that
knows better reaches the old disks first, they serve and can sign that height again. This is not [CO26](bug-co26-five-old-disks-before-any-anchor.md): the amendment
was final, and other nodes hold the evidence. Nothing was built for it. Three answers from each shard would narrow it. To end it, a shard would have to log an edition before that counts as final.

## Cost

The question has eight more bytes. A main member whose roster is behind asks once more, 100 ms later. The roster is in no shard's log, so an answer
speaks only for the member that gives it: one that has missed the amendment cannot show it.

## Tests

`old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_a_shard_knows` fails without the fix.
`old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_one_member_missed` is expected to fail.

## Review

An independent review read the fix for false halts and waits without end, and found none. A true member that lags adopts the evidence, asks again with that edition, and
halts only if the block is missing after a linearizable read. A newly admitted shard is asked like any other. The review wrote the expected failure, whose
story ends in a halt if that member does hear of the amendment.
