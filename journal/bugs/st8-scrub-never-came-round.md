# ST8. The scrub never came round

## How it showed

**Found by** an independent review of 38db579.

A bit was flipped in an early block of a shard that made two blocks a second. After 300 seconds the member had not noticed. Logs
and checkpoints were never checked at all.

## Cause

The scrub read one record a second, and began again only at the top of the archive, which ran away from it.

## Fix

A pass now covers the records that were there when it began, and is paced to end within half of `disk.scrub_seconds`. So damage is
found within that setting, which is a week by default. Each file is dropped from the page cache before it is read. In each such
half, a member also writes its checkpoint afresh, and reads its log back. If the log is damaged, the node exits, and its next
start repairs it. Seats take turns at that.

## Cost

The archive is read twice a week, which is 3.3 MB a second for each terabyte (calculated). Reading the log back holds up its
writes once in each pass. A damaged log costs a restart.

## Tests

- `a_busy_member_comes_back_to_check_its_old_blocks_again`
- `damage_to_any_block_is_mended_within_the_time_that_is_set`
- `damage_to_a_quiet_members_log_or_checkpoint_is_mended_within_the_time_that_is_set`
- `a_scrub_finds_no_damage_in_a_log_that_has_none_since_its_start`

## Review

An independent review read the scrub beside the cutting of the log, which cannot run at the same time, and beside pruning. It ran
the check of the log on a disk that fails reads, which stopped the node. That is [ST18](st18-scrub-exits-on-a-failed-read.md).
