# CO53. A client can read a main block that no shard has logged

**This bug is open** for rosters. It is fixed for cuts.

## How it showed

It was found by looking for siblings of [CO46](bug-co46-another-block-at-an-amendments-height.md), and then shown in the simulator. The main shard is cut off from the shards, and
makes a block. A client reads the cut at that height. The main shard's five disks go back, and it signs another block there, with no alarm.

## Cause

Only a shard's log can show that main disks are old. A main block is never empty: it anchors headers, or it makes an amendment, which may admit, relocate or revoke.
The shards log both kinds, within milliseconds if they can be reached. A payment is called final, and an amendment confirmed, only after that.
But a cut showed a main block as soon as it was signed, and a roster still does. `kedge relocate` and `kedge replace` go by that, with a warning, while no shard works.

No payment is lost, since a shard has each of its blocks anchored again. That can be at another height, so evidence from before may disagree with the new block about what was final by then.

## Fix

A main member gives a cut only once a shard's member has said that its log has that main block, or a later one. It asks the shards that the block anchors.
If they are down, or the block only amends the roster, no anchor will bring it into a log. So after 200 ms it sends the block to every shard, whose leader logs it on its own.
A shard shows that block with its answer to [the check for old disks](../docs/rejoining.md#five-old-disks). A checkpoint need not keep it, for the same reason as an edition.

## What was tried

For a roster, nothing in the check can mend it, by the argument of [CO26](bug-co26-five-old-disks-before-any-anchor.md): every shard's log is just as it would be had the block never been signed,
and in that run the main shard must go on. So the roster would have to be held back until a shard had logged it. But a relocation may be what the only shard needs before it can log
anything, and it takes effect by being shown. Each would wait for the other for good. A revocation, too, must spread while the shards are down.

That argument covers a block that amends the roster. A roster's evidence is the newest signed main block, so it can also show a later one that no shard has logged. Evidence that kept to the
amendment's own block would end that, and the main checkpoint would have to carry it. That was not built. Such evidence has the block's height and hashes, and no shard's header.

## Cost

A cut that is newer than the last that its member gave waits for one round trip to a shard, and 20 ms more if the anchor is not logged yet. It waits about 300 ms if no shard that the block anchors works.
These follow from the intervals, and were not measured. A main member that reaches no shard that works refuses such a cut after a second. After a restart it refuses all but the first, until a shard answers.
`kedge audit`, `backup` and `export` always needed a majority of every shard, so they fail anew only if the main shard and all the shards cannot reach each other.

A main member that lies can have idle shards log every main block. As with other entries that change nothing, such a shard then makes an empty block now and then, so that its log can be cut.
One member's word that its shard has logged a block is believed, as for [an edition](bug-co46-another-block-at-an-amendments-height.md). The runbook forbids putting back the nodes' disks.

## Tests

- `old_main_disks_sign_no_block_at_the_height_of_one_that_only_a_client_has_read`
- `old_main_disks_halt_though_only_a_cut_has_shown_the_block_that_they_lack`
- `true_main_disks_serve_again_after_a_shard_has_logged_a_block_for_a_cut`
- `a_cut_that_no_shard_can_log_is_refused_and_earlier_ones_are_given`
- `an_idle_shard_that_a_liar_has_log_many_main_blocks_makes_a_block_to_cut_its_log_at`
- `old_main_disks_sign_no_block_at_the_height_of_a_roster_that_only_a_client_has_read`, which is expected to fail

## Review

An independent review read the fix, and found no false halt: a shard logs, and a main member heeds, only a block that three main members have signed for this ledger. Execution never reads the entry, and at most 4,096 clients wait.
It turned off in turn the wait, the entry, and the block in the shard's answer. Each of the first four tests failed with at least one of them off. The fifth defends the idle block, and was not seen to fail.
It found and fixed four bugs: [CO55](bug-co55-a-cut-built-at-every-event.md), [CO56](bug-co56-main-blocks-fill-a-short-disk.md), [CO57](bug-co57-a-new-cut-holds-up-an-old-one.md) and [CO58](bug-co58-an-added-shard-with-an-empty-block.md). Its attacks ran in the simulator only.
