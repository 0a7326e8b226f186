# ZF4. A payment to a till hid who had lent

## How it showed

**Found by** a tester.

A borrower paid the till that its statement showed as the payer of its loan. A lower limit then got `lender_unknown`, or repaid whichever account the caller named.

## Cause

`lenders_of` took every payment from the borrower to a till for a repayment.

## Fix

If history seems to show less of a debt than is due, the request behind each such payment is read. Only a change of limit counts. The next record would have been a cheaper sign, but an entry that pays and then updates leaves the same two.

## Cost

A line with several lenders, or with a stray payment, reads a block for each earlier repayment when it is lowered. If those are evicted, that needs the object store.

## The statement

The payer's statement called any payment to such a till `limit_lowered`. It now does so only if the very next record changes the account, so it still needs no block. That takes one more read if the payment is at a page's edge. A teller refuses a till as the payee of an entry, a split or a hold, since an entry could leave the same two records. One that did so earlier is still called `limit_lowered`.

A lone payment is taken, because nobody looks at its payee. All that is in a till is its source's, so it pays the lender, as its event and its line say: it is a debit, and repays nothing.

## Tests

- `test_a_payment_to_a_till_repays_no_loan`
- `test_a_payment_to_a_till_is_a_debit_on_every_page`
