# PR63. The check of the promises crashed in Python's protobuf library

**This bug is open.** It is in the check, and not in the ledger.

## How it showed

**Found by** an independent tester, on real processes, once.

In [the run of 6f33e459](../docs/results/promises-6f33e459.txt), `python -m review.promises --half second` ended with a segmentation fault, after 14 of its 33 stories. It gave no verdict, and left its twenty nodes and its callers running.

## Cause

Not found. The kernel logged a read of address 0x18 in `_message.abi3.so`, of protobuf 7.37.1 under Python 3.11.7. There is no Python traceback.
The record's last entries are statements from `ask_for_the_past`, in which fifteen threads call over gRPC at once and share one pool of descriptors. A race in that library is a guess.

## What was tried

Fifteen threads made and read messages of one small pool while garbage was collected, four times for 12 s. None crashed. That trial used neither gRPC nor reflection.
Run the check with `python -X faulthandler`, so that the next crash says where it was.

## Cost

The half was not run again. Its ledger's books were closed by hand and judged, and the other 18 stories were told on a new ledger. So nothing judged how the ledger healed after `one_token_takes_all_that_it_can`,
or how soon its callers ended, and the later stories did not meet a ledger that the earlier ones had worn.

## Tests

None, since it could not be made to happen again.
