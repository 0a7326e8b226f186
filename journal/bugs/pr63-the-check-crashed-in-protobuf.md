# PR63. The check of the promises crashed in Python's protobuf library

**It is fixed.** It was in the check, and not in the ledger.

## How it showed

**Found by** an independent tester, on real processes, twice.

In [the run of 6f33e459](../runs/results/promises-6f33e459.txt), `python -m review.promises --half second` ended with a segmentation fault, after 14 of its 33 stories. It gave no verdict, and left its twenty nodes and its callers running.

It happened again at 0f77c639, after the same story. `faulthandler` then showed a call of `HasField`, beside another thread that was entering a function, where a collection of garbage can begin.

## Cause

The check makes its message classes by reflection, and protobuf 7.37.1 remembers them without keeping them alive. So a full collection frees them whenever no call is open. If that collection also closes a socket, it lets other threads run, after it has chosen its garbage and before it has cleared it. A thread that starts a call just then is given a doomed class, and its message loses its type while it is being read.

Sixteen lines of Python do that with 900 sockets in a cycle. They crashed four times in four, and under gdb at address 0x18, as the first crash did. Both real crashes came straight after a story that opens many sockets.

The nodes ran on because only a `finally` in the check's own interpreter stopped them.

## Fix

`class_of` keeps every class that a reply can have. With it, those lines crashed in none of three runs.

`python -m review` and `python -m review.promises` now run as the child of `review/keeper.py`. That adopts the check's orphans, and kills whatever is left when the check ends.
After a crash it says so, and exits 2. `faulthandler` is on, so the next crash says where it was. Nothing is stopped if the keeper itself is killed with SIGKILL.

## What was tried

Fifteen threads made and read messages of one small pool while garbage was collected, four times for 12 s. None crashed. That trial used neither gRPC nor reflection.

A later trial used both. Fifteen threads asked a real ledger for statements, as `ask_for_the_past` does, in five runs of 20 s and 19,845 calls. Every collection of garbage gave way to another thread,
collections came as often as at each allocation, and one run kept making new pools. None crashed.

The right guess was made at first, and wrongly ruled out. In those trials some call was probably always open, which keeps the classes alive.

## Cost

The half was not run again. Its ledger's books were closed by hand and judged, and the other 18 stories were told on a new ledger. So nothing judged how the ledger healed after `one_token_takes_all_that_it_can`,
or how soon its callers ended, and the later stories did not meet a ledger that the earlier ones had worn.

## Tests

`test_no_process_outlives_the_check`, in `tests/review`, fails without the keeper. A real check that was sent SIGSEGV in mid-story left none of its 64 processes. `test_no_class_of_a_reply_is_left_to_the_collector` defends the fix of the crash.
