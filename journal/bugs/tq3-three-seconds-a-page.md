# TQ3. Commands idled 3 s for each page that only one member keeps

## How it showed

**Found by** an independent test of the fix of [K23](k23-one-members-word.md).

With four members pruning, a statement of 60,000 lines took 33 s in place of 1 s.

## Cause

A lone answer stood at once only if the fourth refusal came after it. Refusals are quicker than pages.

## Fix

The same test is made when the answer comes.

## Tests

`the_last_keeper_of_a_page_waits_for_no_witness`
