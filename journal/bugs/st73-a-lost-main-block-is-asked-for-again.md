# ST73. A height that every main member had lost was refused as if it would come back

## How it showed

**Found by** an independent tester, on real processes.

All five main members lost the same archive file, and each raised the alarm. A question about a height in it got `history_incomplete`, which says to try again.
`kedge audit --at` did so until its timeout. The same loss on a shard was refused at once as no longer kept.

## Cause

`History::cut` knew of pruned records, and did not ask whether the missing record was lost.

## Fix

A cut that needs a lost record is refused as `PRUNED`. That includes a later cut which needs an idle shard's header from that record.

## Cost

None.

## Tests

- `a_cut_that_needs_a_record_which_every_member_has_lost_is_refused_for_good`

## Review

An independent tester reran the case on real processes. The question and `kedge audit --at` were both refused at once as no longer kept. The test fails without the fix.
