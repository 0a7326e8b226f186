# 751. Tests that raced with their ledgers

## A store that came back

CI failed once in `a_shard_is_rebuilt_under_load_and_nothing_that_was_called_final_is_lost`. The test had moved a dead shard's folder out of the object store, and found a new one in its place.

The main members had made it. They pass deposits on to the store, also after the shard has died, and a rebuild depends on that. With every block deposited, the folder stayed away while they were paused, and had a block and an anchor soon after they woke. So the product is right.

| Option | Verdict |
|---|---|
| Wait until the main members keep no deposit | No. One may still be in a socket's buffer. |
| Merge the two folders | No. The refused rebuild might see a part of the history. |
| **Give that rebuild a linked store without the shard** | Chosen. The test now also shows that the rebuild writes nothing there. |

Five other tests moved the whole store aside and then used its name. A node never makes the store's folder on purpose, but a write that is under way makes any folder that it misses. The Rust tests now swap the store for a file or an empty folder in one step, and the Python test clears the name until its file is there.

## Found under load

The tests that start processes then ran on eight cores of a machine whose load was 300 to 600.

| Test | Cause | Now |
|---|---|---|
| `reconcile_goes_by_payments…` and `a_check_goes_by_payments…` | They needed a proof of 3 or 8 CPU-seconds to end within 60 or 120 s, and provers are niced. | Proofs are stalled for as many seconds by the clock, and are cheap afterwards. |
| `two_dead_members_are_replaced…`, by reading | It had to see an alarm before the healer ended it. | The healer is paused until the alarm shows. |

Nothing else failed in one whole round of the command line's tests and of CI's other live steps, without the tutorial and the package, or in a part of a second.

A full CI at a load of 750, on a saturated disk, found five more:

- The test of two dead members set `heal.after_ms` to 1 s. The first spare took longer than that to be heard, so the second got the same seat, and none was left. It is now 9 s, and the load lasts 25 s where it lasted 10, so that it still covers the healing. **The product is not mended (SP1):** a new machine has only `heal.after_ms` to start, which is five minutes by default. That spare took 6.5 s.
- A set-up of the backups' tests asked each main member once for a cut, and was told that there was no majority. It now asks until it has one.
- The tests' shop gave up on its own SQLite file after 5 s, while three other runs wrote to it. It now waits 100 s.
- **Not mended (FH2).** In `keyed`, an emptied member had all its blocks and did not finish indexing them in 300 s. Old blocks are indexed only while the memtable has room, and the check gives it 64 KiB, so new rows probably filled it during each slow flush. That was not shown.
- **Not traced.** In `frozen`, the members of `9ce1192c/holed` refused a statement because they were still filling in their history, probably for all of the command's 120 s. The logs were not kept. The disk is the likely cause here too. With it unburdened, those tests passed eight times of eight, in 10 to 16 s.

FH2 came back once in a full CI with nothing beside it, [in the order that was then dropped](750-test-programs-side-by-side.md). One member of `9ce1192c/holed` waited 120 s for "its archive to be checked and indexed", and its log says nothing. The ledger is tiny and was idle, so that may be a stuck member and not a slow disk. The index of keys and the filling of files had both just been changed ([720](720-a-restored-key-has-its-decision.md), [724](724-a-file-that-stays-is-filled.md)).

**Not traced.** In another run, a node of a frozen ledger got a stray SIGKILL as it started, as in [385](385-live-steps-that-failed-by-chance.md). The kernel had killed nothing for lack of memory. The tests' kills by process id were read, and none that CI makes was found to be stale. Other work ran on that machine too.
