# CL86. Python said that paying again was safe when a cancellation had come too late

## How it showed

**Found by** an independent tester, on real processes.

`client.submit` of a signed `Cancellation` raised `Conflict` if the payment had been made. That is a `NotPaid`, whose advice is that paying again is safe. The payee had the money.

## Cause

The exception was chosen by the state alone. A conflict says that the caller's own order had no effect, which for a cancellation means that a payment has the nonce.

## Fix

A submission with a cancellation that has lost raises `TooLate`, which is neither `NotPaid` nor `PartlyPaid`. [The API](../../docs/integrating/paying-by-nonce.md) says what `CONFLICT` means for a cancellation.

## Cost

A caller that caught `Conflict` for this must catch `TooLate`. `client.cancel` is unchanged.

## Tests

`test_a_batch_of_cancellations_that_comes_too_late_does_not_say_unpaid`, in `clients/python/tests/test_client.py`, fails without the fix.
