# CL71. A forked Python process could take another process's answer for its own

## How it showed

**Found by** an independent review.

An independent review made a client, used it once and forked, as `multiprocessing` and pre-forking servers do. Four children each asked for a different account: 2 of 344 got another's balance.
With the timing arranged, a child that paid 1,000 from an empty account was told `credited`. That was the answer to its parent's payment.

## Cause

Parent and child had the same socket, and the same state of TLS. Either could decrypt the next answer, and HTTP/1.1 does not say which request an answer is for.

## Fix

`connections.py` keeps a pool for each process id, and never touches an inherited one. A caller's own `transport` cannot be made anew, so once one process has used it,
another sends nothing and fails with the reason `forked`.

## Cost

A handshake in each child, which also keeps the inherited descriptors open. A program that shared its own transport across a fork must make a client in each process.

## Tests

In `clients/python/tests/test_sharing.py`, and each fails without the fix:

- `test_a_forked_process_does_not_take_its_parents_answer`
- `test_a_forked_process_is_refused_a_transport_that_its_parent_has_used`

After the fix, none of 520 children got another's balance.

## Review

An independent review read the fix and found no fault. The tests fail on the code before it, and passed six times of six on two busy cores.
