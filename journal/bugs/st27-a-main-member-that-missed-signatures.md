# ST27. A main member that missed one block's signatures stood still for ever

## How it showed

**Found by** an independent review.

An independent review changed one bit of an entry in the log of a real main member, and made the checksums again, as a leader that lies could. The entry held the signatures of a main block.
From then on that member certified nothing. It was still at main block 0 when the others were at 4,515, and no restart helped. It said that it was healthy and raised no alarm,
though `kedge wait` failed for it. It archived nothing, and kept every later block in memory.

In the simulator, such a member also gave the roster from before an amendment that had been confirmed.

## Cause

A member passed over bad signatures and illegible entries, and then over every later block's signatures too, because those were out of turn. Signatures are in the log only once,
and it had made the same blocks as the others, so nothing told it that it had diverged. [ST6](st6-false-log-entry.md) had mended the like only for shards.

## Fix

No honest leader proposes bad signatures, signatures out of turn, or an illegible entry. After one of those, a member refuses to give the roster until the blocks in question are certified in its log.
If it serves for 10 s without the next of them, it raises an alarm. Once three colleagues have archived that block, it starts again from a checkpoint of theirs, like any member that has diverged.
Otherwise it stays, since a liar may have put the entry into most logs ([ST28](st28-a-liar-made-the-main-shard-leave.md)).

## Cost

An entry that is false and well formed, such as an empty one in the place of signatures, shows only with the next block's signatures. Until then the member can give an old roster. That is part of what is left of ST6.

## Tests

- `a_main_member_that_has_missed_a_blocks_signatures_rebuilds_itself`
- `a_main_member_that_has_missed_an_amendments_signatures_gives_no_old_roster`
- `signatures_out_of_turn_show_that_the_log_has_skipped_some_until_it_has_them_all`

## Review

An independent review put the false entry into one, two, three and four followers' logs, with the liar staying or dying, with members down, and with starts that were 25 s apart.
No log was thrown away, and no slow start made a member leave. But members left when no checkpoint could be had, which was [ST28](st28-a-liar-made-the-main-shard-leave.md).
It read every place that proposes to the main log, and found no honest entry that raises a doubt. It also read how the fix joins CO53's in `Chain::certify`: signatures that are skipped change no roster's evidence.
