# HI1, RC2. A teller's statement dropped lines that were kept

## How it showed

**Found by** an independent test of history, and a record of the whole system.

Newest first, an old account got 409 at once, and the cursor in it was past eight kept lines. Oldest first, a page could lack `brought_forward`.

## Cause

A teller reads several of a shard's pages to fill one. A later page's failure threw the earlier ones away, and only the first could give the balance.

## Fix

If a later page fails, the lines so far are given with `more`. The balance comes from the oldest page that has one.

## Cost

None.

## Tests

`a_teller_gives_the_lines_that_are_kept_before_it_says_that_the_rest_is_not`

`a_tellers_page_has_its_balance_though_the_shards_first_page_is_empty`
