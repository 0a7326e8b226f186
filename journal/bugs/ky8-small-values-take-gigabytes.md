# KY8. Sixteen bodies of 4 MiB could kill a teller

## How it showed

**Found by** an independent test of keys and tellers.

Metadata of very many small objects took a teller from 45 MiB to 3 GiB.

## Cause

Metadata became a tree before its size was checked, and the tree was kept while the call waited. A batch's length was also checked only after it was parsed.

## Fix

Parsing ends at the 1,025th value of metadata, and only its bytes are kept. Transfers past a batch's limit are counted, and not built. A body's own bytes are charged to its token (C11).

## Tests

`test_a_body_of_many_small_values_takes_little_more_memory_than_its_text`
