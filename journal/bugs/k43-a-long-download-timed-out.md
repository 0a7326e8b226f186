# K43. A backup, audit or export of a large shard timed out

## How it showed

**Found by** [the full-size run](../decisions/274-the-full-size-run.md).

Reading shards of 16 million accounts across regions took over 60 s, and failed.

## Cause

One timeout covered all attempts at a whole download. Each part, of about 230 kB, also had to arrive within 2 s, however slow the link was.

## Fix

The timeout runs from the last progress, which is 64 KiB more than that member has sent before. The wait for a part doubles after each attempt that waited in vain.

## Cost

A liar whose colleagues are all down can hold a download up for some hundreds of timeouts, in place of one. [K37](k37-a-lone-member-fills-memory.md) bounds what it sends.

## Tests

- `a_backup_outlasts_its_timeout_while_its_download_makes_progress`
- `a_lone_member_gains_room_and_time_only_up_to_the_size_that_is_chosen`
