# VA5, VA24 and TO2. A leader could leave any number of blocks to be proved

## How it showed

**Found by** an independent review of 38db579 (VA5 and TO2). Who found VA24 is not recorded.

A follower took 5,000 empty blocks from a lying leader, where `limits.unanchored_blocks` is 16. Each then needed a proof before any later
payment could be final (VA5). With the first fix it still took any number, if each was closed by a piece that overflowed it, and not by a
seal (VA24).

## Cause

Only the leader kept the limit. Followers closed a block whenever the log said so.

## Fix

No member closes a block while 256 lack their anchors in the log. A seal then has no effect, and a piece that would overflow the open block
is left out. The count is from the anchors that the log has, because a member that starts from a checkpoint has one sooner
([VA19](va19-anchor-not-in-the-log.md)).

That first broke honest leaders whose `limits.unanchored_blocks` is over 256, which counted on seals that had no effect (TO2). A leader now
asks the same rule before it seals. If a piece of bundles is left out, it fetches them again ([VA17](va17-late-parcel.md)).

## Cost

A setting above 256 has no further effect. A liar can still leave 256 blocks, which at the default cost take minutes to prove, and could hold
8 GiB of inputs until [VA25](va25-a-leaders-bounds-are-large.md) bounded their bytes.

## Tests

`a_leader_cannot_leave_any_number_of_blocks_to_be_proved`, `a_leader_cannot_leave_any_number_of_blocks_by_overflowing_them` and
`a_setting_for_more_unanchored_blocks_than_the_rules_allow_stops_nothing`.

## Review

An independent review read the fix, and found no fault. Both ways to close a block go by the same count, which a checkpoint carries.
