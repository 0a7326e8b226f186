# YF3. After a partial restore, new sweeps were refused as lost for good

**Found by** a tester of restores, at a675c9ba.

## How it showed

An account's returned payment and its sweep were lost with its shard. The sweep was made again by the manual. Every later sweep, with any key, got the `effect` `lost`, and was told to pay the old amount again.

## Cause

The refusal lasted until the payer had passed the lost nonce. The returned payment had taken a nonce, and was not sent again.

## Fix

It also ends once the payer's statement has as many payments with those terms as were lost. It names a prefix with which a new key passes at once, and the operator can end it. See [decision 845](../decisions/845-a-restore-says-only-what-it-knows.md).

## Cost

Until the payer passes that nonce, such a sweep reads the start of its statement. `old-keys.bin` has two rows for the lost payments with one set of terms, in place of one for each.

## Test

`a_new_sweep_is_taken_for_a_lost_one_only_while_that_is_owed_and_its_key_may_be_old`
