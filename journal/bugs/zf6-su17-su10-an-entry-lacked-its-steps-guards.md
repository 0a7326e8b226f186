# ZF6, SU17, SU10, ZE14, ZS2. An entry lacked the guards of the calls that its steps stand for

## How it showed

**Found by** independent tests of entries, and of a review's suspects.

An entry froze an account that its custodian did not own (ZF6), and gave a dismissed custodian's lane away (SU17). One that named another payer's ended hold got 402 and used its key (SU10). A refused update was blamed on an earlier step (ZE14, ZS2).

## Cause

The teller makes these checks, and not the ledger. It made them in the single calls, and an entry went around them. The blame went to the first step that named the account.

## Fix

An entry first reads each account that it updates, and each hold that it names. A refused update is blamed on the one step that can be at fault. If several can be, the answer has no `step`.

The teller's checks are not atomic with the write, so a change of owner between the two is not seen.

## Cost

One more read before an entry that updates an account, and before a payer's adjustment. An ended hold takes a lookup of the key and one of history.

## Tests

`testing/web/test_entry_guards.py`
