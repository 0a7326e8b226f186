# CL74. A Python wallet that ran out of threads lost hold of a payment that it had sent

## How it showed

**Found by** an independent review.

An independent review had `Thread.start` fail after one attempt had lost its answer. `Wallet.pay` raised a bare `RuntimeError`, which neither said that the payment was unknown nor carried the submission.

## Cause

Each attempt needs a thread, and failing to start one was not among the ways for an attempt to fail.

## Fix

It is now an attempt with no answer. The call tries again, and ends `Unknown` with its submission.

## Cost

A payment that never got a thread is called unknown, though it was not sent.

## Tests

In `clients/python/tests/test_sharing.py`, `test_a_process_that_runs_out_of_threads_in_mid_payment_is_given_the_submission` fails without the fix.

## Review

An independent review read the fix and found no fault. The test fails on the code before it.
A stall of a few seconds could fail the test too, so it now reaches its deadline by moving the client's clock.
