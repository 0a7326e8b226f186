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

## What is left

The till still takes the payment, and the sweeper gives it to the lender. The payer's statement calls it `limit_lowered`. A refusal would need a look at the payee of every payment within a bucket, or a new rule in the ledger.

## Tests

`test_a_payment_to_a_till_repays_no_loan`
