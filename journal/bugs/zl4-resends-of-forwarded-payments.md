# ZL4. Resends of forwarded or returned payments never ended

**Found by** a tester, who moved a hot merchant's bucket and paused the main shard for 12 s.

## How it showed

The merchant had all the money within 10 s. But 115,721 of 180,000 resends had no answer after 102 s.

## Cause

A forwarded receipt is in no range of credits, so it is asked about by its ticket, twice at each hop. A member searched its index for each ticket, and took longer than the second that a write waits. The teller then asked about each ticket alone, 32 at a time. Every hop went to the back of that line, so no call got through all of its hops in time.

## Fix

- A member reads a block whole once its index has found 64 of a question's receipts there.
- Receipts that a leader's watch calls archived are asked about together, in a question that is not given up after a second.
- A later hop goes to the front of its line, so an overload answers some calls instead of none.

All 180,000 now have their answers 3 s after the pause. The report also proposed a 429 for what the line cannot answer. That was not built: a resend beyond the line's pace still runs out of time, and comes again.

## Cost

Such blocks share the memory of those that are kept for resent orders, which is 262,144 records.

## Tests

`many_receipts_of_one_block_take_one_read_of_it_and_a_few_take_none`, `receipts_that_a_slow_disk_holds_are_still_asked_about_together`, `more_resends_of_forwarded_payments_than_can_be_followed_in_time_do_not_all_fail`
