# 036. Accounts with sparse numbers

## The problem

An account's number is its position in a tree, and [entry 001](001-the-tree.md) expected numbers in sequence. But
the API takes any number below 2^40, an operator may well derive them from customers' ids, and no account is ever deleted. An
independent review opened 100,000 at random, and a member went from 22 MB to 802 MB.

A lone account took a page of up to 128 slots, at 56 bytes each, and an entry in a map on each of some twenty levels.

## The options

- **Say that numbers must be dense, or refuse far-off ones.** That leaves the trap, or a rule to explain.
- **Change the tree, so that a lone leaf stands for its whole subtree.** That changes every hash and proof.
- **Keep the hashes, and store fewer of them.** We did this.

A page with under a quarter of its slots in use now lists its accounts with their offsets (`merkle/src/paged.rs`). A tree keeps arrays as
far as its leaves are dense, as before. Beyond that it keeps only leaves and *forks*, the nodes with something under both children
(`merkle/src/sparse.rs`). Any other node is empty or on an unbranched chain, and is hashed again from the chain's foot when it is wanted.

## What it costs

`cargo bench -p kedge-ledger --bench numbering` makes a shard of 625,000 accounts, and executes and seals twenty blocks of 1,560
transfers. Bytes are those allocated, with room that is not yet used. The machine was too busy for timings, which varied
twofold, so the instructions were counted with callgrind, as the bench describes.

| numbers | bytes an account, before | after | million instructions a block, before | after |
|---|--:|--:|--:|--:|
| in sequence, one of 64 shards | 165 | 165 | 18.6 | 17.7 |
| in sequence, a lone shard | 174 | 170 | 41.3 | 41.2 |
| in sequence from 10^11, one of 64 shards | 199 | 198 | 36.8 | 37.1 |
| random, one of 64 shards | 5,977 | 265 | 119 | 207 |
| random, a lone shard | 6,434 | 290 | not counted | not counted |

In all five, the last root and the last witness are the same before and after. Random numbers pay for their memory in hashing,
since a sibling is often a chain. Keeping the top of each chain might win that back for another hash or so an account. We did not
build it, since such blocks already cost six times what dense ones do, for their 28 levels.

`crates/ledger/tests/memory.rs` tries other spacings. The dearest uses one slot in four, which is just dense enough for arrays: 502 bytes.
A bucket with far-off accounts also costs some kilobytes of its own, so with only 30 to a bucket each takes 381.

On a running ledger, the review's 100,000 openings now take a member from 24 MB to 121 MB. The same count in sequence takes it to 67 MB.

## Wrong guesses

One map for all of a tree's forks is smaller (250 and 259 bytes for the random rows), and we expected it to be as fast. But numbers in
sequence from a high start are all far leaves, and took 13% more instructions. So each level has its own map.

The first version missed the nodes above the old top when a tree grew deeper and its arrays grew longer in one update. The bench's roots
matched all the same. The tests against the naive tree found it.

## Left as it was

`limits.staged_accounts` still counts a page as 128 accounts. That is still a bound on memory, but a loose one: by default only 65,536
lone accounts can be on their way to a shard at once.
