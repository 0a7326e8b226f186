# The checkers restate the rules once

## The problem

The simulator's oracle and the checker of histories each replayed feeds by a copy of the rules. Every new kind of record had to be taught to both, and
they had drifted. Only the oracle tested which decline comes first, and that a shard forwards only for a bucket that it has had. Only the checker
tested that a hand-over comes first in its block, and that no payment is of nothing.

## Options

- **Keep the oracle's.** It has the ledger's types, so the checker would no longer be independent of them. It also stops at the first fault.
- **Keep the checker's,** which has plain numbers, and a falsified history for each rule. This was chosen, with the oracle's two rules added.

It is the crate `kedge-model`, because `kedge-lab` depends on `kedge-sim`, and the checker should not need a simulator. The oracle keeps an index of
the result in the ledger's types, and tests each hand-over's root, since the model hashes nothing.

A review had guessed that this would save hundreds of lines. It saves none: the oracle's model lost about 100, and a crate with documented public
items costs as much. The gain is that a rule has one home.

## The older planted bugs

All eleven were compiled into one build behind a temporary switch, with the merged model, and the default seeds were run in order until one failed.
Seeds 0 to 99 pass with no bug.
The chaos step of [016](016-planted-bugs.md) was not run again. Every falsified history in `check::tests` is still caught, for the same reason.

| Patch | First seed | The verdict |
|---|--:|---|
| `acknowledge-before-fsync` | 0 | P1: on two disks |
| `acknowledge-on-two-disks` | 1 | P2: anchored, and not on three main disks |
| `credit-before-anchor` | 0 | P4: more than the supply |
| `accept-a-bundle-twice` | 67 | P1: a credit on no disk |
| `vote-after-restart` | 5 | P11: it votes blind |
| `read-from-deposed-leader` | 20 | P8: a stale cut |
| `read-before-first-commit` | 2 | P7: a stale feed |
| `anchor-without-verdict` | 8 | P9: one verifier accepted it |
| `prune-outbox-early` | 1 | P3: a checkpoint's outbox is not whole |
| `refuse-what-was-proposed` | 12 | a refused payment is paid |
| `checkpoint-without-fsync` | 7 | a shard never serves again after four members lose power. Seed 10 fails too. |

## The Python books

`testing/review` and its promise check each replayed the feeds too. The first one's books were kept, since they also test channels' sequence numbers,
forwarding and hand-overs' totals. One table gives each rule its promises, and the promise check keeps only its account of who knew what, and when.
That saved about 80 lines. In the three `--quick` runs, all 39, 16 and 21 falsified records are still caught by the promises that they name.
