# CL87. A salted transfer that was signed again was called a conflict

## How it showed

**Found by** an independent tester, on real processes.

A caller saved a transfer and its salt, and signed them at each attempt, with a signer whose signatures are valid but random. It was told `credited`, and then `conflict`. The advice for that is to pay again.

## Cause

The client, and so each node's front door, asked whether the block held the batch's *signature*. One batch can have many.

## Fix

It asks whether the block holds a batch with that *salt*, once it has seen that the transfer is the same.

## Cost

None.

## Tests

`test_a_salted_transfer_that_is_signed_again_is_still_the_callers_own`, in `tests/web/test_api.py`, fails without the fix.

An independent tester raced three salts, each signed twice, for each of 40 nonces, while the payer moved. Each nonce paid once, and no salt was told two outcomes, or shared a credit.
