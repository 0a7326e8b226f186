# RE36. The runbook's command saved no feed from a shard that had pruned

## How it showed

**Found by** an independent tester, on real processes, while testing [RE31](re31-the-winner-struck-out.md) to RE33.

With a retention, `kedge follow 0 --from 0 --json` exited 1 and printed no record, though the shard still had a payment that the restore would lose. Its message named the cursor that works.

## Cause

The steps did not allow for a retention. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) say to go on from that cursor, before the old ledger is stopped for good.

## Cost

None. A lost payment that was pruned before anybody saved it is only in its owner's books.

## Tests

`the_runbook_saves_what_is_left_of_a_pruned_feed_before_a_restore` gets no record with the old page. Its only hold on the page is one phrase.

## Review

Another independent tester reran the case. The cursor of the message gave the payment that was kept.
