# CL60. A Python client that had been closed could write into the program's own files

## How it showed

**Found by** an independent check, during a storm of faults.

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

The same can happen with no `close`. httpx's pool judges a connection to be idle and stale without holding its lock, and may so close one that another thread has just taken. That was found by reading.

## Fix

Nothing is closed while a thread uses it: `Users`, in `closing.py`, leaves that to the last of them. It guards two things.

- **The client's connections,** for the whole of each attempt. That holds for a `transport` of the caller's own too. After `close` no attempt begins.
- **Each socket,** for each read and write, whoever closes it.

A call whose client is closed under it now fails with the class that says what is known of the money. It raised `RuntimeError`, even if its payment had been sent.

A client that is only dropped needs nothing, since an attempt's thread refers to its socket. Statements and feeds are whole calls, and keep no connection between pages.

## Cost

`close` does not wait, so connections can stay open after it: for 4 s of a node's silence, or for as long as a node trickles an answer. A caller's own `transport` makes its own sockets, so the pool's race is not guarded there.

## Tests

In `clients/python/tests/test_closing.py`, and each fails without the fix:

- `test_a_closed_client_touches_no_file_that_the_program_opens_next`
- `test_a_connection_that_the_pool_drops_under_an_attempt_touches_no_file`, which forces the pool's misjudgement
- `test_closing_under_a_payment_leaves_it_unknown_and_closes_the_transport_after_it`

Eight threads also called a real node for 20 s, with short timeouts, while their clients were closed or dropped and files were opened. Before the fix 28 open files were touched, beside 136 clients.
After it none was, beside 178, and no descriptor or thread was left.

## Review

An independent review read the fix against httpcore 1.0.9, and found no way to close a socket under a read or a write. `Closed` from a socket reaches the client as a broken
connection, and so is never taken for a refusal. The three tests fail on the code before the fix. It found other faults of sharing a client: CL71 to CL74.
