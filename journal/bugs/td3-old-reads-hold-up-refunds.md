# TD3. Reads at a slow object store stopped new refunds

## How it showed

**Found by** an independent test of the core against every promise.

With 30 reads of evicted holds a second, and a store that took a second, a refund of a new payment got 503. Expiries were up to 16 s late.

## Cause

All of a teller's single questions to one shard shared 32 places and one queue.

## Fix

Callers' reads of history wait in lines of their own. That cured the expiries, but at first not the refunds: a refund's search for its leg still counted as a read. It now counts as part of the write.

## Tests

`reads_of_history_that_hang_hold_up_no_question_about_the_present`, and `a_refund_finds_its_leg_while_reads_of_history_hang`
