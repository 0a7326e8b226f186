# 008. What the simulator found

## The problem

A host is a deterministic machine so that whole ledgers can run from a seed. `kedge-lab sim` does that,
and `crates/lab/src/sim.rs` says how. This entry has the choices in it, every bug that it found, and how
much it reaches. A seed replays only at the commit that ran it, so each is given with one.

## Choices

**The truth is the final feed.** An oracle could follow the shards as they run, but it would have to
know which entries are committed, and so trust the code under test or repeat it. Ours keeps every
question and answer, reads each shard's feed at the end, replays that by naive rules of its own, and
then judges all the answers. A shard's history is one line, so linearizability takes one pass and no
search. The price is that a stale read is reported at the end of its run.

**Durability is watched from below.** A wrapper around each disk parses the log's frames as they are
synced. So "on three disks" is checked at every acknowledgement, and an early one is caught whether or
not a loss of power happens to follow.

**Each seed has a few kinds of fault and a few tight limits,** and half of the faults wait for a node to
vote, acknowledge, seal or install. We did not measure this against uniform faults.

**The calm alone is too kind,** because it starts every node. Some seeds first leave one shard without a
majority, and some go on to leave two members of every committee dead. The rest must finish their work.

## The bugs

| | symptom | seed | cause | fix |
|---|---|---|---|---|
| 1 | A member with a false entry in its log stops again after every start. | 2, and 15 of the first 200, before 55bf7a7 | Opening it again replayed the same entry. | 55bf7a7: see below. |
| 2 | Followers stop applying, and the shard stops. | 2, and 44 of the first 200, at e0fa938 | Followers had just been taught to let pieces pile up to 16 KiB before checking them. With `backlog_bytes` below that, they stopped taking entries first. | e6b3d21: a swamped member checks what it has. |
| 3 | A shard stops for good, with every member healthy. | 2774, alone in 5,000, at d6628fc | The same change. A piece overflowed a block, which sealed it in the leader only. At its limit of unanchored blocks the leader proposed nothing more, so the followers never applied that piece, and could not endorse the block. | 47217d8: pieces wait for half a second at most. |
| 4 | A main member with a false entry reports itself healthy, and never certifies another main block. | 20, and 23 of the first 500, before 7b5931a | It ignored signatures that did not fit its own block. It could not tell them from bad ones, because the entry did not hold the block. | 7b5931a: the entry holds the block, and the member rebuilds. |
| 5 | None seen. | Found by reading, while aiming forgeries at checkpoints | Nothing vouched for where a main checkpoint's tips were anchored. A false number would have gone into the archive, and made some cuts unanswerable at that member. | ec02e11: it is checked against each shard's last anchor. |

Each has left a test behind. None broke a promise about money: all of these cost only time,
though for ever. We had expected the first run of code that had never run to fail everywhere. Apart from
bug 1, it passed 8,000 seeds. Bugs 2 and 3 came later, with an optimisation.

Twice the simulator itself was wrong. It waited for a member to diverge that had dropped the corrupted
append and been sent a good one; it now waits until the false entry is synced. And it began the audit
while clients were still paying; it now waits for the load to end.

### Rebuilding without destroying a log

The obvious cure for bug 1 is for a diverged member to wipe its disk and come back empty. But a bug that
made all five diverge would then wipe the only copies of what they had acknowledged. Instead the member
leaves its committee, fetches a colleague's checkpoint from after all that it has applied, checks that
against the anchored root, and starts again from there. The false entry is overtaken, and nothing is
removed. A colleague that has no checkpoint so new makes one. If none comes for ten seconds, the member
tries its own log again.

This does not make a false entry harmless. Until the block is sealed and endorsed, the member can answer
from its false state, and if it came to lead it could pass the entry on. Raft trusts a member's log. So the
simulator corrupts an entry only while nothing else is wrong, and ignores that member's answers until it
has rebuilt.

## Can it fail?

We planted bugs in a copy of d6628fc, one at a time, and ran seeds 0 to 199.

| planted | seeds that failed |
|---|---|
| the log is not synced | 200 |
| the committee is told of a write before its sync | 143 |
| an entry commits on two disks | 152 |
| a bundle is sent and taken before its anchor | 164 |
| a member is ready as soon as it starts | 23 |
| a leader serves reads without asking whether it still leads | 2 |
| a candidate needs no verdicts | 4 |
| settling drops a whole outbox | 7 |
| the transition function takes a bundle twice | **0** |

The last was a hole. The leader's inbox drops repeated bundles, so none reached the log. One does only if
a hand-over fails while a bundle is proposed and not committed. That is now a fault of its own and a
scenario, and both catch the bug: the fault in 2 seeds of 400.

## How much it reaches

At 0ae536e, with moving buckets and admissions, `sim --seeds 0..100000` had no failure, in about 12 core-hours.
[The report](../runs/results/simulation.json) has every fault and path. The rarest were a piece too large for its block (1 seed),
a dawdling prover replaced (1,488) and a start that fails (2,467). A message that is nonsense was never reached.

The table is from an earlier run:

    cargo run --release -p kedge-lab -- sim --seeds 0..8000

At a8e058e no seed failed, in 24 simulated hours. A seed took 0.35 CPU-seconds, on a machine with two
to four times as many busy threads as cores. The command prints every counter; these are the rare ones.

| path | times | seeds of 8,000 |
|---|---|---|
| a floor from a barrier | 3,589 | 1,878 |
| a floor on the operator's word | 1,071 | 280 |
| a leader steps down for want of a majority | 4,027 | 2,498 |
| a submission ends as unknown | 7,477 | 1,610 |
| a checkpoint is installed | 6,077 | 2,076 |
| a fault strikes just after an install | 451 | 375 |
| archive records are fetched or indexed again | 91,145 | 3,057 |
| an archive record is found damaged | 2,566 | 699 |
| a question is referred to another member | 2,570 | 513 |
| a nonce is answered only as "used" | 91 | 23 |
| a member stops on a failed write | 7,484 | 1,502 |
| a member cannot start on its full or failing disk | 405 | 193 |
| a stalled sync starts a hand-over | 9,368 | 1,459 |
| a diverged member rebuilds | 629 | 629 |
| a silent prover is replaced | 9,504 | 3,619 |
| a slow prover is replaced | 120 | 88 |
| a member hears that a proof was rejected | 97,012 | 883 |
| a verifier's queue drops a proof | 698 | 200 |
| a forged candidate is refused | 15,700 | 352 |
| a forged or repeated bundle is refused | 1,261 | 401 |
| a member applies a void input | 6,158 | 755 |
| a member seals a block by overflow | 1,407 | 168 |
| a swamped member drops a message | 72,624 | 1,847 |
| refused: too many pending | 73,917 | 1,530 |
| refused: block full | 735,367 | 4,201 |
| refused: too much unanchored | 636,954 | 2,586 |
| refused: disk nearly full | 50,562 | 493 |
| declined: destination busy | 22,152 | 1,014 |
| a payment is returned | 16,849 | 4,436 |

It does not reach: twins; a damaged index (only a lost one); two jobs that interleave their calls to the
disk, since each job runs in one step; the limits on waiting reads and cuts, which are constants in the
thousands; or anything in `node`, `gateway` and `client`. Liars leave alone the parts of an archived block
that no header covers (its times and each account's balances before and after). For those, a member that
refills its archive trusts its colleague.

## One seed in 140,000

Of seeds 100,000 to 139,999 at 5fb9e67, one failed, and it was the first to show a wrong state: a member had taken forged accounts from a
colleague's checkpoint. [Entry 033](033-what-vouches-for-a-checkpoint.md) has that, and a worse flaw beside it that no seed could have found.
