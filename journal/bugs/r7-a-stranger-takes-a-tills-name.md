# R7. A second custodian's failed call blocked the first one's overdrafts

## How it showed

**Found by** a reading of the code, and an independent test then reproduced it.

After B's change of limit got 403, A's got 403 for every customer of that bucket.

## Cause

A till was opened, and its name taken for good, before anything checked who owned its source.

## Fix

A teller opens a till only if it has the key of the source's owner.

## Cost

A till that was taken earlier must still be given to the right key.

## Tests

`a_teller_opens_no_till_for_a_source_that_it_cannot_pay_from`
