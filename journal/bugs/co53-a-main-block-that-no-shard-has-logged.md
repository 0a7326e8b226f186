# CO53. A client can read a main block that no shard has logged

**This bug is open** for the block that makes an amendment. It is fixed for every other block, unless a main member lies.

## How it showed

**Found by** whom is not recorded.

It was found by looking for siblings of [CO46](co46-another-block-at-an-amendments-height.md), and then shown in the simulator. The main shard is cut off from the shards, and
makes a block. A client reads the cut at that height. The main shard's five disks go back, and it signs another block there, with no alarm.

## Cause

Only a shard's log can show that main disks are old. A main block is never empty: it anchors headers, or it makes an amendment, which may admit, relocate or revoke.
The shards log both kinds, within milliseconds if they can be reached. A payment is called final, and an amendment confirmed, only after that.
But a cut showed a main block as soon as it was signed, and so did a roster, whose evidence was the newest signed main block.

No payment is lost, since a shard has each of its blocks anchored again. That can be at another height, so evidence from before may disagree with the new block about what was final by then.

## Fix

A main member gives a cut only once a shard's member has said that its log has that main block, or a later one. It asks the shards that the block anchors.
If they are down, or the block only amends the roster, no anchor will bring it into a log. So after 200 ms it sends the block to every shard, whose leader logs it on its own.
A shard shows that block with its answer to [the check for old disks](../../docs/internals/rejoining.md#five-old-disks). A checkpoint need not keep it, for the same reason as an edition.

A roster's evidence is now the main block that made its edition, and for edition 0 the first block, which follows from the genesis. The main checkpoint carries that block, since the archive may have pruned it.
Clients rank two members' rosters by edition and not by height, so [CL23](cl23-old-height-as-newest.md)'s fix holds as it was.

## What was tried

What is left is the block that makes an amendment, from its signing until a shard logs it. That is about 50 ms, or as long as no shard works.

**No check can catch its loss.** A relocation may be what the only shard needs before it can log anything, and a revocation must spread while the shards are down. So some node must go by an
amendment that no shard has logged. Nodes take nobody's word, so that node holds the signed block. Now let it be down when old main disks restart, with fewer than three members of any one committee.
Every node that the main shard can hear is just as it would be had the amendment never been sent, and in that run the main shard must go on, and sign its next block at that height.
So one of three things must go: amendments that work while no shard does, a main shard that restarts without hearing from every single node, or one block at that height.
The first would leave a shard whose addresses have changed down for good, and the second would let one dead verifier stop the ledger. The third takes old disks, which the runbook forbids, and loses no payment.

**That argument is about nodes, and does not cover clients.** So it was tried: a main member held a roster back like a cut, until a shard had logged its block. The story in which only a client has read it then
passed. But the operator is a client too, and needs the roster to see that an amendment is in force, and to number the next one. With the only shard down, `kedge relocate` failed
(`while_no_shard_works_a_node_can_be_moved_with_a_warning_and_none_is_admitted`), and a second relocation starts by reading the roster that is held back. The story in which one node goes by the amendment failed as before, and any
such node shows its roster to clients, which is how they find a main shard that has moved. It was taken out.

Such an amendment is never reported as confirmed: `kedge admit` and `revoke` fail, and `relocate` and `replace` warn.

## Cost

A cut that is newer than the last that its member gave waits for one round trip to a shard, and 20 ms more if the anchor is not logged yet. It waits about 300 ms if no shard that the block anchors works.
These follow from the intervals, and were not measured. A main member that reaches no shard that works refuses such a cut after a second. After a restart it refuses all but the first, until a shard answers.
`kedge audit`, `backup` and `export` always needed a majority of every shard, so they fail anew only if the main shard and all the shards cannot reach each other.

A main member that lies can have idle shards log every main block. As with other entries that change nothing, such a shard then makes an empty block now and then, so that its log can be cut.
One member's word that its shard has logged a block is believed, as for [an edition](co46-another-block-at-an-amendments-height.md). The runbook forbids putting back the nodes' disks.

A main checkpoint has one more signed block, and is version 4. So the data folder is version 6, and the messages, which carry checkpoints, are version 7.
A main member that lies has the signatures of every block, and can show any of them, in a roster or otherwise.
It can also put a later block in a checkpoint, as the one that made the roster. A colleague that installs that shows it until the next amendment. Refusing it would take the block before as well, and would keep nothing from a client.

## Tests

- `old_main_disks_sign_no_block_at_the_height_of_one_that_only_a_client_has_read`
- `old_main_disks_halt_though_only_a_cut_has_shown_the_block_that_they_lack`
- `true_main_disks_serve_again_after_a_shard_has_logged_a_block_for_a_cut`
- `a_cut_that_no_shard_can_log_is_refused_and_earlier_ones_are_given`
- `an_idle_shard_that_a_liar_has_log_many_main_blocks_makes_a_block_to_cut_its_log_at`
- `old_main_disks_halt_though_the_shard_that_logged_a_cuts_block_has_cut_its_log_since`
- `a_new_main_leader_gives_the_cut_of_a_block_that_only_a_shard_which_is_down_needs`
- `a_roster_shows_no_main_block_after_the_one_that_made_it`
- `a_roster_shows_the_block_that_made_it_after_a_restart_and_from_a_colleagues_checkpoint`
- `a_checkpoint_carries_true_evidence_of_its_roster_from_no_later_block`
- `old_main_disks_sign_no_block_at_the_height_of_a_roster_that_only_a_client_has_read`, which is expected to fail
- `old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_only_one_node_goes_by`, which is expected to fail
- `a_checkpoint_that_shows_its_roster_with_a_later_block_is_refused`, which is expected to fail

## Review

An independent review read the fix, and found no false halt: a shard logs, and a main member heeds, only a block that three main members have signed for this ledger. Execution never reads the entry, and at most 4,096 clients wait.
It turned off in turn the wait, the entry, and the block in the shard's answer. Each of the first four tests failed with at least one of them off. The fifth defends the idle block, and was not seen to fail.
It found and fixed four bugs: [CO55](co55-a-cut-built-at-every-event.md), [CO56](co56-main-blocks-fill-a-short-disk.md), [CO57](co57-a-new-cut-holds-up-an-old-one.md) and [CO58](co58-an-added-shard-with-an-empty-block.md). Its attacks ran in the simulator only.

A second independent review attacked the fix for cuts, and found no fault. With the idle block turned off, the fifth test fails. It added the sixth and seventh.

- In the simulator, 150 random stories mixed dead and cut-off shards, lost anchors, main failovers, amendments and a retention with reads of the newest cut. 101 then put back old main disks, which all halted.
  39 restarted the true ones, which served that cut or a later one. In the other 10 no new cut was given.
- With real processes and a retention, each main member was killed in turn under load. None of 291 anchored reads or five audits failed.
  With a shard down, the other's accounts were read at a new cut, and `audit`, `export` and `backup` failed, named a member of that shard, and left no backup. All three worked when it was back, and after a shard was added.
  With only the added shard up, restarted main members gave cuts. Old main disks halted after a revocation.

That review wrote the fix for rosters, so it does not cover that.

A third independent review covered it, found no fault, and agrees with the argument that no check can catch the loss of an amendment's block.

- It read every use of a roster's evidence, and none takes its block for the newest. No hash or vote covers the block that a checkpoint names, and that block is signed and no later than the checkpoint's own.
  So a liar's choice cannot make members diverge or halt. It added the last expected failure for what that choice can do.
- With real processes, a backup by 46ef6e74 was restored with the same export, and that build's data folders were refused untouched, with a message that says how to upgrade.
  Main members with empty disks came back after the amendment's block was pruned, and the ledger took amendments and audits with two others down.
