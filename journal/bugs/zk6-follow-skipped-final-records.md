# ZK6. `kedge follow --from` skipped final records after a rebuild

**Found by** a tester, on real processes.

## How it showed

A reader saved the `next` of the last record that `kedge follow --json` had printed. A rebuild lost that record, and the reader never saw two of the ten payments that followed.

## Cause

[TB5's fix](tb5-a-cursor-skipped-final-payments.md) stamps a page's cursor with its shard's losses. The command made each record's `next` from its place alone.

## Fix

A record that is not final gets the mark of its page's cursor. It costs nothing. A `next` that an earlier build printed for such a record has no stamp, and cannot be mended.

## Test

`following_from_a_lost_records_next_skips_no_later_payment`
