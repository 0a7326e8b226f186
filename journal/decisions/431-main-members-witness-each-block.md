# 431. Main members witness each stored block

## The problem

An id in the store ([430](430-the-policy-decides.md)) does not tell the store from a copy, and the manual's way to move a store makes one. A leader on a copy found three colleagues' old words beside its block, and let it become final. One member noticed after four looks, which is 20 s. A whole shard on a copy never did, since its five words kept moving.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Require the main members' words in the store to be recent. | It needs clocks or a main shard that is busy, and it leaves a window of some seconds. |
| Write a fresh value at each start and each `objects.sync_ms`, and have main members confirm it. | A copy that is mounted under running members has that value. The blocks of one period would be a gap, and a rebuild cannot pass a gap. |
| Have followers read each block back. | All five can be on the copy. |
| Have three main members find each block in their own store. | Chosen. No copy has a block that was written after it was made, and only one store is that of three main members. |

Main members have the same doubt before they drop a deposit. They write a probe after each batch, and two colleagues must find it. They cannot use the deposit itself for that, since a colleague may have put its own into its own copy.

## The cost

- Each block takes five questions and five answers, and each main member makes one ranged read for it, and one read of the id for each batch. The leader's six reads of the block and the words are gone.
- The candidate waits for one more round trip to the main shard. That runs beside the proof, so it shows only where a proof is quicker than two calls to the store and that round trip. It was not measured.
- If three main members cannot reach the store, shards deposit although their own store works.

## A trap

A block that main members have seen vouches for no earlier one. So the witnessed height rises only past blocks that are witnessed or deposited.
