# K92: a walk through stored blocks took over 15 s

- **Found by:** `kedge-lab sim --mixed`, on seeds 54 and 168.
- **How it showed:** With a store that took 1.5 s a call, a question about receipts in flight had no answer after 15 s.
- **Cause:** Each block took two round trips of its own. And a block that was read from the store in place of a hole counted as a local one, so the whole walk was one step, which kept the lane.
- **Fix:** A walk reads 32 blocks at once, and then up to 256 small ones, and any block from the store ends a step. Reading ahead only among evicted blocks was tried first, and seed 168 still failed.
- **Again, on seed 92:** The read ahead went past the last block. Each of 246 blocks that did not exist passed for a lost one, and was looked for among deposited parts with a round trip of its own. Parts are now sought only for a block whose anchor is there, and the read ahead stops at the last block. A feed over 30 blocks takes four round trips, and took eight (`a_walk_asks_the_store_for_no_block_past_the_last`).
- **Cost:** Up to 32 MiB of fetched blocks stay in memory.
- **No bound holds for every store.** Two ledgers that differ in an evicted block need different answers, and look the same until the store gives that block. So a store that is slow enough, or a walk that is long enough, is late. `a_walk_is_answered_in_time_though_each_call_to_the_store_takes_eight_seconds` is expected to fail.
- **Test:** `a_walk_through_evicted_blocks_is_answered_in_time_while_the_store_is_slow`, `a_walk_through_hundreds_of_evicted_blocks_is_answered_in_time_while_the_store_is_slow`
