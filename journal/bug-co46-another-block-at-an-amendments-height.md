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

## Cost

The question has eight more bytes. A main member whose roster is behind asks once more, 100 ms later. The roster is in no shard's log, so an answer
speaks only for the member that gives it: one that has missed the amendment cannot show it.

## Tests

`old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_a_shard_knows` fails without the fix.
