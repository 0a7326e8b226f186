# CL35. After a restore, the shop's books charged an order again

## How it showed

**Found by** whom is not recorded.

After a backup, the shop had one order declined, and sold `tea` with the next nonce. The ledger was restored, and the tea was signed again as the runbook says.
It got the declined order's nonce. The shop was then run again for `tea`, sent its saved nonce, which was free, and charged the customer twice.

## Cause

The books did not say which ledger their nonces are of, and the shop signs a saved transfer anew at each run.

## Fix

The books name the first ledger that they were used with, and the shop refuses any other. With new books it goes by the statement, as in [CL30](cl30-a-copy-of-the-shops-key.md).
The runbook now says that nothing is to be resent with a nonce from before the restore.

## Cost

After a restore, `shop.db` must be moved away by hand. Books from an earlier version take the first ledger that they meet for their own.

## Tests

`test_books_from_before_a_restore_do_not_charge_what_has_been_signed_again`

## Review

An independent review read the fix, and found nothing in the shop. The Python client's README still advised signing a saved transfer again without this exception, and now has it.
