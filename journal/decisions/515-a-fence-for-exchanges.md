# 515. A fence of heights stops late exchanges

**Problem.** [460](460-a-closing-waits-for-exchanges.md) gave each attempt at an exchange a deadline by the teller's clock, and the shard judged it by its own. The assumed faults allow any number of wrong clocks. With three clocks an hour fast, an exchange with no deadline was declined as `expired`. With slow ones, an attempt that a proxy held back paid an account after its closing was final. Making the closing wait for each shard's clocks mends only the second, and then no closing ends while clocks are slow.

**Decision.** No clock is used. A batch already has the height `seen` of its lookup. The teller now looks at an exchange's payees after every lookup, so that height dates the look. A closing has each leader raise a fence to its open block, and the leader skips exchanges that have seen less. [The internals](../../docs/internals/keys.md#exchanges-and-closings) have the steps.

460 had rejected heights, for two reasons.

| Objection | What answers it |
|---|---|
| A closing would have to write to every shard. | The fence is only in the leader's memory. A new leader starts with it at the open block, which is as high as it can have been. One empty log entry shows that the leader still leads, and that all it let through is applied. No block is made, so a reader's token can ask. |
| Frequent closings would starve exchanges. | A fence that has skipped an exchange does not rise until it has been passable for two seconds. That timer affects only speed. |

Only this was built. The others were reasoned.

| Option | Why not |
|---|---|
| Wait until `seen` is 8 blocks old at every shard. | An idle shard would have to seal nine blocks, for every teller that first reads a closed account. |
| Measure the deadline by the shard's own time. | It stands still after a fast spell, so closings would too, and `kedge accept-clocks` would revive lapsed attempts. |
| The leader counts three seconds from the end of block `seen`. | An idle shard's block never ends, and it still trusts a clock's rate. |
| Keep the fence in the log and in checkpoints. | It takes two new formats, to save one block's wait after an election. |

**Cost.** After an election or a closing, a shard's exchanges can wait for its next block. So while its provers are stalled, they can get no acknowledgement either. A teller looks a key up again after two seconds, and now the payees too. So an exchange gets nowhere for as long as every read of a payee takes that long, though its key stays free. In return, a closing has lost its wait of four seconds. With blocks of 50 ms on a debug build, 48 closings under 779 exchanges took 0.2 to 2.2 s, no exchange took over 0.3 s, and no closed account gained.

**What it rests on.** The leader alone gives the verdict, as it alone gave the piece's time before. A custodian that signs its own exchanges must look at the payees after its lookup. A teller of 1858dafc looks only once, so its retry passes the fence. Below level 5 no fence is raised, since older members do not know the request.

**A wrong guess.** The fence first seemed to need an empty block on each idle shard, or exchanges would never pass it. But a skipped batch takes its lane's nonce, and that record makes the block.
