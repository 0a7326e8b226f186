# ST75. A few seconds of failed reads made a member delete the last copy of its history

## How it showed

**Found by** an independent tester, on real processes.

Four members of a committee had a retention, and the fifth kept everything. That one's reads failed for 6 s. It then pruned as far as its colleagues had, and called itself healthy.
Outcomes that it had given before were `not_kept` at all five, in six runs of six. No balance was touched. With no failed read, or only two colleagues that prune, it kept all.

## Cause

A member stops waiting for missing records that three colleagues have pruned. `Archivist::given_up` counted a record that had only failed to be read as missing.
That is a case of [ST7](st7-failed-read-erases.md) which its fix had left.

## Fix

It gives up only as far as `History::lacks_through` says, which stops before the first unreadable record.

## Cost

A member whose disk never again delivers such a record is not healthy until its own retention passes that record, or it is given another disk.

## Tests

`a_member_keeps_the_last_copy_of_blocks_that_it_fails_to_read` and `a_main_member_keeps_the_last_copy_of_records_that_it_fails_to_read` fail without the fix.

## Review

An independent tester saw both tests fail without the fix, and ran the first case again on real processes. The member kept everything in four runs of four: on a shard and on the main shard, with the errors met by its scrub or by a reader.
It also kept every outcome or cut when reads failed on and off, and when it was restarted and lost its index meanwhile (two runs each).
With its first file deleted and the rest unreadable, it gave up that file's records alone. A member with an empty disk still gave up what the others had pruned.
While reads went on failing it was `filling-history`, made a majority with two others, and pruned by its own retention.
