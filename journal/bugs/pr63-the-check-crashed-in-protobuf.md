# PR63. The check of the promises crashed in Python's protobuf library

**The crash is open.** It no longer leaves nodes running. It is in the check, and not in the ledger.

## How it showed

**Found by** an independent tester, on real processes, once.

In [the run of 6f33e459](../runs/results/promises-6f33e459.txt), `python -m review.promises --half second` ended with a segmentation fault, after 14 of its 33 stories. It gave no verdict, and left its twenty nodes and its callers running.

## Cause

Not found. The kernel logged a read of address 0x18 in `_message.abi3.so`, of protobuf 7.37.1 under Python 3.11.7. There is no Python traceback.
The record's last entries are statements from `ask_for_the_past`, in which fifteen threads call over gRPC at once and share one pool of descriptors. A race in that library is a guess. By reading, the threads share no message of the check's own: each call makes its request and its replies.

The nodes ran on because only a `finally` in the check's own interpreter stopped them.

## Fix

`python -m review` and `python -m review.promises` now run as the child of `review/keeper.py`. That adopts the check's orphans, and kills whatever is left when the check ends.
After a crash it says so, and exits 2. `faulthandler` is on, so the next crash says where it was. Nothing is stopped if the keeper itself is killed with SIGKILL.

## What was tried

Fifteen threads made and read messages of one small pool while garbage was collected, four times for 12 s. None crashed. That trial used neither gRPC nor reflection.

A later trial used both. Fifteen threads asked a real ledger for statements, as `ask_for_the_past` does, in five runs of 20 s and 19,845 calls. Every collection of garbage gave way to another thread,
collections came as often as at each allocation, and one run kept making new pools. None crashed.

One guess was ruled out: that a message's class is collected between two calls, while another thread looks it up. This version of the library keeps the class.

## Cost

The half was not run again. Its ledger's books were closed by hand and judged, and the other 18 stories were told on a new ledger. So nothing judged how the ledger healed after `one_token_takes_all_that_it_can`,
or how soon its callers ended, and the later stories did not meet a ledger that the earlier ones had worn.

## Tests

`test_no_process_outlives_the_check`, in `tests/review`, fails without the keeper. A real check that was sent SIGSEGV in mid-story left none of its 64 processes. The crash itself has no expected failure, since it could not be made to happen again.
