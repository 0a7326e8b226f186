# CO53. A client can read a main block that no shard has logged

**This bug is open.**

## How it showed

It was found by looking for siblings of [CO46](bug-co46-another-block-at-an-amendments-height.md), and then shown in the simulator. The main shard is cut off from the shards, and
makes a block. A client reads the cut at that height. The main shard's five disks go back, and it signs another block there, with no alarm.

## Cause

Only a shard's log can show that main disks are old. A main block is never empty: it anchors headers, or it makes an amendment, which may admit, relocate or revoke.
The shards log both kinds, within milliseconds if they can be reached. A payment is called final, and an amendment confirmed, only after that.
But a cut or a roster shows a main block as soon as it is signed. `kedge relocate` and `kedge replace` go by that, with a warning, while no shard works.

No payment is lost, since a shard has each of its blocks anchored again. That can be at another height, so evidence from before may disagree with the new block about what was final by then.

## What was tried

Nothing in the check can mend it, by the argument of [CO26](bug-co26-five-old-disks-before-any-anchor.md): every shard's log is just as it would be had the block never been signed.
Unlike there, the answer could be held back. That was not built. A read of the newest cut would have to wait for a shard to log its main block, and make
another shard log it if that one is down. So a read would write to a log, and fail while no shard works. A roster cannot be held back at all, because a revocation must spread while
shards are down, and a relocation may be what brings one back.

## Cost

The runbook forbids putting back the nodes' disks.

## Tests

`old_main_disks_sign_no_block_at_the_height_of_one_that_only_a_client_has_read` is expected to fail.
