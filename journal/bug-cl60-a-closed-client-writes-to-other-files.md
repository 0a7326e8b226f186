# CL60. A Python client that has been closed can write into the program's own files

**This bug is open.**

## How it showed

An independent check closed many Python clients during a storm of faults. The output of a `kedge status --json` that the same process ran was then no JSON.

It can be had at will. A payment is left with a frozen node, and ends `Unknown`. The program leaves its `with kedge.Client(…)` block, and opens its books to note that.
When the node wakes, 24 bytes of the books are overwritten with a TLS record:

```text
before   order-42 is unsettled\norder-42 is unsettled\n…
after    order\x17\x03\x03\x00\x13\xbd\x1aK…2 is unsettled\n…
```

No error is raised. The ledger loses nothing, but the file may be the one in which the program has saved its `Transfer` (D57).

## Cause

`_within`, in `nodes.py`, sends each attempt on a thread of its own, and leaves that thread behind at the deadline. The thread goes on waiting for the node's answer.
`Client.close` closes the connection under it, which frees the descriptor's number for the next file, pipe or socket that the program opens.
OpenSSL still has the number. When the wait ends, it reads five bytes from that file, finds that they are no TLS, and writes an alert to it.

## What was tried

No fix yet. No connection may be closed while an attempt still uses it.

## Tests

`test_a_closed_client_touches_no_file_that_the_program_opens_next`, in `clients/python/tests/test_closing.py`, is expected to fail.

## Review

None yet.
