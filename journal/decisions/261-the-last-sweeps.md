# 261. What fresh seeds and the last planted bugs showed

## A stale follower spoke for its committee

At b3b0b9a7, 2,000 fresh plain seeds and 80,000 tampered blocks passed. Two of 3,600 harsh seeds stalled, both for good and with nothing lost. A leader that cannot hear another committee hands over to a colleague that can. It counted any member that heard its own leader.

| Seed | The only member that the leader reached | What waited |
|---|---|---|
| 1400972 | a member of the source, whose log had hung | credits |
| 1402030 | a main member that its own leader did not hear, and so sent no entries | finality |

A follower now speaks for its committee only if it stores entries, is not halted, and its leader answers its probes. The first fix tested only the log, and the second seed showed that to be half of the cause.
Ranking leaders by the nodes that they miss would also end both, but [sends leads between regions](062-regions.md) whenever a link is cut.
`a_leader_that_hears_only_a_stale_member_of_another_committee_hands_over` scripts it. With the fix, both seeds and 4,400 fresh harsh ones pass.

## The simulator

- It reads `Query::Events` in the bank's storms and in every audit, and holds each entry against the feed. It does not judge metadata, or whether a cancelled nonce should have an entry.
- Three banks in four reserve the issuer first, as `kedge currency` does. The oracle had to learn that an issue ends a reservation, also one that another shard logged.
- With an object store, `Used` is accepted only for an order whose block a member has evicted.
- `--mixed` puts tellers, the bank, the market and an object store through harsh storms, which none of them had met.
- **Its clients were wrong about rebuilds.** A rebuild can lose an opening. The clients sent that again beside the account's orders, and called it a violation if an order came first and was refused. They now retry
  that one refusal, for those accounts only. The oracle still judges whether it was true. The stricter `Used` shifted seed 10 of the scenario onto this.

## Planted bugs

These close the list in [155](155-checking-keys.md). Each was run with `CRATES=sim` or `CRATES=shard testing/lab/planted/run.sh`.

| Patch | Caught by |
|---|---|
| `check-before-the-key` | the market's storms, by a new check: a deal with a known outcome is never refused |
| `void-sent-for-ever` | the tellers' storms, by new payments from a missing and a foreign account |
| `prune-within-the-window` | a new scenario in `scenarios/keys.rs` |
| `window-of-fixed-blocks`, `window-a-block-short` | the shard's tests of keys |
| `order-beside-a-request` | three tests of admission |
| `stale-member-speaks` | the scenario above |
| `prune-the-third-copy` (ST41), `doubt-from-a-dead-boot` (CO72) | their scripted tests, which do not depend on the seeds that [221](221-review-of-changed-tests.md) found stale |

`index-keeps-a-departure` got past the bank's dozen storms once their dice had shifted. Asking every member for its holds at the end of each did not catch it either. `a_hold_is_due_only_where_its_bucket_has_gone` does.

## Still open

Two of the first 300 `--mixed` seeds fail on liveness, with nothing lost. Their causes come from the traces and the code, and no experiment confirmed them.

- **226.** A main member has a hole that its colleagues have evicted, and a larger `objects.local_blocks` than they had. Only a shard's members fill holes from the store, so it stays in `filling_history` until its own window has passed the hole.
- **168.** A snapshot of block 2 has no answer within 15 s. It reads each later block from a store that can take 1.5 s a call.
