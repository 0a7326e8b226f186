# TP5, TP1 and TP2: blocks became final with no copy outside their committee

- **Found by:** an independent test of the fix of U1.
- **How it showed:** A shard was lost during an outage of the store, and could not be rebuilt. It took four seconds with no leader (TP5), an empty mount point (TP1), or `objects.wait_ms = 0` (TP2).
- **Cause:** A candidate went on a guess that its block was safe: a timer had run out, or a write had not failed.
- **Fix:** From level 4 a candidate goes only on an answer. Either one read has found the block beside three members' words, or main members have said that they keep it, or three have refused. The timer now only makes whoever holds the candidate deposit the block, so a leader that reaches no main member stops nothing.
- **The same mistake elsewhere:** Main members dropped deposits that they had passed on to an empty mount point, in the 20 s before they noticed it. One that had not yet measured its disk refused deposits. One refusal and 3 s of silence ended a deposit. A main member that restarted forgot whose anchors to keep, and now keeps all while its store is away. A rebuild advised `accept-loss` for blocks before its base that were still on their way to the store. Only the first of these has a test of its own.
- **Cost:** At level 4, storing a sealed block takes two round trips in place of one, beside its proof. With `objects.wait_ms = 0`, every block is deposited.
- **Test:** `a_block_is_deposited_though_its_shard_has_no_leader_for_seconds`, `a_block_that_went_to_an_empty_mount_point_is_deposited`, `a_block_is_deposited_though_finality_does_not_wait_for_the_store`, `main_members_pass_no_deposit_on_to_an_empty_mount_point`
