# Parity in the object store

An evicted object was the only copy of its block ([K1](../bugs/k1-one-damaged-object-lost-history.md)). The options were weighed by reasoning. Only the chosen one was built, and it was not measured for speed.

| Option | Verdict |
|---|---|
| Evict nothing from a bucket without versioning | A directory has no versions, and a version does not help an object that rots in place. |
| A second copy | It doubles the store, and breaks the promised 260 bytes a payment. |
| Reed-Solomon over a folder | It mends any eight blocks of 256. But it needs a new dependency, and every parity object changes with each block. |
| XOR over every eighth block of a folder | Chosen. It mends one block in each stripe. A stripe can grow by one block, so even a very short `objects.local_blocks` evicts nothing bare. |

Parity is over the objects' bytes as they are stored, so it does not depend on how a later build encodes or compresses a block. Members may write one stripe at once, and the last may cover fewer blocks. Each checks again before it evicts, and so does the scrub.
