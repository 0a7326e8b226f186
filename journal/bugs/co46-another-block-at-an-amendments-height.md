# CO46. Old main disks signed another block at the height of an amendment

## How it showed

**Found by** an independent review of [CO45](co45-another-block-at-a-final-height.md).

An independent review of [CO45](co45-another-block-at-a-final-height.md) found it, in the simulator. The main shard's disks are copied, the roster is amended, and
no shard makes a block. The disks then go back. The main shard served, and signed a second block at the amendment's height, though the shard was up and had the evidence.

## Cause

A main block that amends the roster is in no shard's anchors, so the answers to [the check for old disks](../../docs/internals/rejoining.md#five-old-disks) did not show it.
The roster came separately, when some node next compared editions. That can be seconds later, and the check did not wait for it.

## Fix

The question now names the asker's edition. A shard's member that knows a later one sends that evidence and no answer, so the asker checks it first.
An edition also counts as present only if the main block of its evidence has been made.

That was not enough. One answer counts for a whole shard, and it could come from a member that had missed the amendment. So a shard's leader now puts each edition
in its log, with evidence of the last amendment alone. A member answers after a linearizable read, so it has applied that entry, and shows it in place of an answer.
A checkpoint need not keep the entry: its block was sealed later, so its anchor is of a later main block, which old disks lack too.

The main shard answers an amendment only once a shard has logged it. Old disks do not ask a shard whose admission they have lost, so an added shard counts only once it has received money ([CO58](co58-an-added-shard-with-an-empty-block.md)).
`kedge admit` and `kedge relocate` send an amendment again if they find it in the roster, as `kedge revoke` does.

[CO53](co53-a-main-block-that-no-shard-has-logged.md) is what is left: a main block that somebody has seen in a roster, and that no shard has logged yet.

## Cost

The question has eight more bytes. A main member whose roster is behind asks once more, 100 ms later. Each shard logs about a kilobyte for each amendment, and
again if a leader has resumed from a later checkpoint. An idle shard keeps those entries until it makes a block. The main shard asks the shards every 50 ms while the operator waits.

While no shard works, an amendment takes effect and is not confirmed, so `kedge admit` and `kedge revoke` fail, and must be run again. A new address or machine may be what the only shard needs, so
`kedge relocate` and `kedge replace` go on after 5 s, and warn that no shard has logged it. One member's word that its shard has logged an edition is believed:
to lose it then takes a liar, old main disks, and no shard hearing of it. The messages are version 6.

## Tests

- `old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_a_shard_knows`
- `old_main_disks_sign_no_block_at_the_height_of_an_amendment_that_one_member_missed`
- `old_main_disks_halt_though_every_node_has_lost_its_roster`
- `true_main_disks_serve_again_though_every_node_has_lost_its_roster`
- `old_main_disks_wait_for_the_one_shard_that_has_logged_an_amendment_and_then_halt`
- `an_amendment_is_confirmed_only_once_a_shard_has_it_in_its_log`
- `while_no_shard_works_a_node_can_be_moved_with_a_warning_and_none_is_admitted`

`a_stranger_is_heard_on_the_roster_alone_until_that_has_its_name` had an amendment confirmed while its only shard was cut off. It keeps that situation, and now demands that the amendment
is in force and not confirmed. A sibling has a second shard, which confirms it.

## Review

An independent review read the first part of the fix for false halts and waits without end, and found none. A true member that lags adopts the evidence, asks again with that edition, and
halts only if the block is missing after a linearizable read. A newly admitted shard is asked like any other. The review wrote the test of a member that missed
the amendment, which the first part failed.

A second independent review read the rest. It tried an amendment that only one of two shards had logged, and true main disks after every node had lost its roster. The first halted, and the second served.
A false halt takes three main members' signatures. Believing one member's `Logged` adds no trust, since one member's answer already ends the check for its shard. The new entry cannot
reach an older build, which refuses a data folder of version 5. With real processes, `main_disks_go_back_and_hear_first_from_laggards` broke B6, B11 and D27 at a84b6c6, and now breaks none.
Since `kedge revoke` now tells cut-off nodes too (SE18), that story sends its amendment to the main shard itself.
The review put the stranger's test back in its first situation, and had the warning say that no shard is *known* to have logged the edition.
