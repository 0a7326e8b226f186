# 001. The tree

## The problem

A verifier holds no state, so every block travels with a witness, and twice a second a shard has to
make a new root. At the target, a shard has 625,000 accounts and a block of 1,560 transfers looks at
up to 3,120 of them. We set two budgets: a witness of at most 1 MB, and verifying at most 1.4 times
the cost of the block's signatures, which no tree can avoid.

## The options

Measured in throwaway prototypes before the design, in short runs on a busy machine: 625,000
accounts, 3,100 of them updated.

| | apply | witness | verify |
|---|---|---|---|
| dense binary tree | 2.3 ms | 882 KB | 3.9 ms |
| the same, hashing many nodes at once | 0.8 ms | 882 KB | 1.0 ms |
| a trie of our own | 3.0 ms | 951 KB | 1.6 ms |
| `nomt` | 63 ms | 1,224 KB | 7.8 ms |
| `jmt` | 89 ms | 4,349 KB | 40 ms |

The operator hands out accounts in sequence, so an account's number can be its position. The tries
pay to handle arbitrary keys, and both libraries miss the budget for the witness. We took the dense
tree, one for each bucket, with a tree of depth 12 over the buckets.

## Decisions within it

**A tree is only as deep as its last leaf needs, and the root binds the depth.** A bucket has room
for 2^28 accounts. With 625,000 accounts on a shard it needs depth 14 (one of 64 shards) or 8 (a lone
shard). A fixed depth of 28 would cost 14 to 20 more hashes for each bucket touched, in each of the
verifier's two passes. The price is that a proof must be able to grow the tree, and that a liar could
claim a shallower one to make an account look absent. Hashing the depth into the root stops that.

**The open block is an overlay.** Transfers change a small map of touched accounts, and the trees
keep the prior state until the seal. The witness is then simply read off them. There is no undo log,
and a hot account is hashed once a block.

**The books travel whole.** The bucket map (40 KB) and the channels are in every witness instead of
being proved piece by piece. That is 4% of the budget, and it leaves accounts as the only thing that
a witness can leave out.

**Headers carry no parent hash.** The state root names its shard and height, so a header's prior root
already fixes the one place where it can go.

**Proofs have one meaning.** Published forgeries came from data that was used but never hashed, a
leaf left unconsumed, a repeated index, an unbound position or count, a node passed off as a leaf,
and padding by copying. `crates/merkle/tests/forgeries.rs` tries each.

## What it costs

`cargo bench -p kedge-proof`, on a 32-core Xeon with AVX-512 while others were building on it (load
9 to 19). Every transfer is local, which touches the most accounts. Verifying includes decoding the
proof. The table gives verifying as a multiple of the signatures alone, which take 18 to 24 ms; each
is the best of 50 runs, taken in turn.

| | witness | at first (`baea4cf`) | fewer allocations (`40fc250`) | 16 nodes at once (`9394421`) |
|---|---|---|---|---|
| one of 64 shards, Zipf 0.99 | 625 KB | 1.34 | 1.33 | **1.23** |
| one of 64 shards, uniform | 911 KB | 1.42 | 1.38 | **1.25** |
| lone shard, Zipf 0.99 | 662 KB | 1.43 | 1.38 | **1.34** |
| lone shard, uniform | 980 KB | 1.50 | 1.44 | **1.36** |

Executing and sealing the same blocks takes a member 9 to 23 ms, with the signatures already checked.
That is its worst case, just after a checkpoint, when every page that it writes must be copied first.

## Wrong guesses

We expected BLAKE3's documented functions to be fast enough (64 ns a node in the prototypes, against
11 ns for its undocumented `hash_many`). Three of the four cases missed the budget. Allocating less
left one outside it and two at its edge, and boxing the overlay's entries changed nothing that we could
measure. So multiproofs now call `hash_many`, in one function. Whole trees and single paths do not, and
the tests hold both against a naive tree, so a change in that function cannot pass unseen.

A lone shard gains least, because most of its buckets have one touched account, and so one node on
each level. Hashing across buckets would help it, but would complicate the verifier.

Pages make a far-off account affordable, not free: it can take a 4 KB page on most of 28 levels, or
about 100 KB. Only the operator can open one. [Entry 036](036-sparse-numbers.md) brings that down to a few hundred bytes.
