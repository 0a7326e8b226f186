# Asking the store

Members inferred that a block was stored, lost or pruned from a write that returned, from the leader's word, or from their colleagues' silence. HI4, HI5, HI12, RV5 and RV13 each showed one of those guesses to be wrong on real processes.

Now `Inspector` alone decides that a pack is stored, `Holes` that a record is lost, and `Words::gone` that it is pruned everywhere. The options below were weighed by reasoning. Only the chosen ones were built, and none was measured for speed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who reads a block back? | Every member, unless three have | The writer alone costs a fifth of the reads, but a writer on the wrong store reads its own writes. |
| Which store answered? | The member's own word is read before and after | An empty mount point takes writes and answers reads, so reading back is not enough. |
| How does an adoption stay replayable? | The adopter copies the source's block | A base after each adoption would upload checkpoints throughout a rebalance. And the source cannot tell when the adopter's base has passed the adoption. |
| What of a block that nobody can store? | It counts as unstored until a base is past it | Passing over it ended the only alarm, while a rebuild was impossible. |

The copy of a source's block is written at every level, since earlier builds ignore it and delete it with its folder.
