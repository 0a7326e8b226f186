# ST5. One colleague could give a refilling member a false past

## How it showed

**Found by** an independent review of 38db579.

One member's archive was rewritten, with good checksums. A colleague with an empty disk refilled from it, became healthy, and gave
a past balance of 777,777 where the truth was 998. In the main shard, false headers or pointers left a healthy member unable to
give cuts.

## Cause

No header covered a block's times, its changes to accounts, or the data for stepping back over it. A main record's list of headers
was stored unchecked.

## Fix

The second half of a header's `checkpoint` field is now a digest of all that, so three members sign it, and a refilled block must
match it. The digest also hashes the prior root and the inputs, which decide the true past. So a liar needs a second preimage of
128 bits, and a collision is no use.

A main record is checked against the root in its main block, with the newest headers from the records before it. Its pointers are
worked out again, and not believed. After a main record that nobody has, later ones may be stored unchecked, [until there are 64](st14-main-archive-never-pruned.md). A cut is still
checked whenever it is made, so it is then true or refused.

## Cost

Sealing hashes a block's changes once more, in the seal's job. Headers differ from those of older builds, so an older data folder
is refused. The digest of a checkpoint's position and staging has shrunk to 16 bytes. A lying leader who spent 2^64 hashes could
make two stagings collide, though accounts are still checked against their hand-over before they are adopted.

## Tests

- `one_colleague_cannot_give_an_empty_disk_a_false_past`
- `one_colleague_cannot_give_a_main_member_false_headers`
- `one_colleague_cannot_give_a_main_member_false_pointers_to_headers`

## Review

An independent review read both digests. Against one colleague, each needs a second preimage of 128 bits. A collision in the
first would let any of its fields be false, the position too. But it needs 2^64 hashes and control of what is staged, and a lying
leader can mislead a follower for nothing ([ST6](st6-false-log-entry.md)).
