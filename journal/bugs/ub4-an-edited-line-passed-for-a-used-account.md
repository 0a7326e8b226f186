# UB4. An edited line of an import passed for a used account

## How it showed

**Found by** an independent test of clients and connectors. A customer was imported with 1,000, and paid 100. A file that gave her 900 then exited 0, and its sums said 900.

## Cause

An account whose present balance was its line's was taken to have begun with that.

## Fix

Every open account's line is compared with its opening balance. The nonce cannot show that an account is unused, since a credit takes none. Lines that share a till are compared with that till's statement, and the rest with their own. Every account whose beginning is no longer kept counts as `uncompared`.

## Cost

A second run of a long file reads up to 8,192 tills' statements in a currency, and after pruning or a restore, one statement for each line. So it needs the object store if those are evicted. On a busy machine, 20,000 lines took 16 s in a development build, against 0.9 s in a release build before.

## Tests

`a_line_that_was_edited_to_its_accounts_present_balance_is_named_and_left_out_of_the_sums`.
