# 805. Silence is no answer

## The problem

[ZC1](../bugs/zc1-silence-made-a-main-member-healthy.md) lost final payments because a timeout stood for "that colleague has nothing more". ST1 had been the same mistake by another road. A longer timeout only moves the link speed at which it happens.

## The rule

A timeout, a refusal or a missing reply never means "there is none", "it is gone" or "it is safe". It may start another try, or a step that is safe even if the silent party is alive.

- For nodes, `kedge_service::Heard` is either `Answer`, from as many as the claim needs, or `Silence`, with their names. It has no default and no `ok()`.
- For the store, `ObjectError::Unavailable` was already apart from `Missing`, and `absent_if_lost` passes it on. No reader was found that mixes them.

## Every place that waits

This list comes from reading each timeout of the protocol crates, and each discarded error of the commands. Only the mended rows were tried.

| Who waits for whom | What silence meant | Now |
|---|---|---|
| A main member, for colleagues' deposits (`stored/comparison.rs`) | They have no more, so it is healthy. | **Mended.** Three of four must show all. So must the fourth, if there may be deposits, unless its seat is excused. |
| The same, while the store works | Two empty colleagues were enough. | **Mended.** The two silent ones and the lost disk may be the three. |
| A depositor, for main members (`stored/depositor.rs`) | After 3 s, one copy was enough. | **Mended.** It takes three answers, so only refusals lower the count. |
| A rebuild or a backup, for main members' spools (`await_deposits`) | That member keeps nothing, so only a restore is left. | **Mended.** It names the member, and says to bring it back first. |
| `kedge upgrade`, for statuses (`upgrade/backlog.rs`) | The ledger has no store, so nothing need be stored first. | **Mended.** That takes three main members' word. |
| A teller, for the roster (`lost_names.rs`) | No shard was ever rebuilt, so a resend gets `key_reused`. | **Mended.** It reads the key's request, as after a rebuild. This has no test of its own. |
| A leader or a courier, for witnesses (`stored/witnesses.rs`, `marker.rs`) | Nothing. | It asks again. Only three `Seen` count. |
| A member, for an archive's record (`archive/shortage.rs`) | It fetches other records first. | Only four `Lacks` make a record lost. |
| A member, for lost blocks' keys (`archive/key_copier.rs`) | It has tried. | It raises its alarm, refuses those lookups, and asks again. |
| A member, for checkpoints and starting accounts | It asks another. | |
| A restarted shard, for its newest anchor (`replica/rollback.rs`) | Nothing. | It does not serve. |
| A restarted main member, for a minority of shards (the same) | After 5 s it serves. | It lists them as unheard and goes on asking. Every shard logs the newest main block. A rebuild refuses while any is unheard. |
| A roll call, for a seat (`committee/rejoin.rs`) | Nothing. | It takes an excuse in the log, or the operator's word. |
| A leader, for a follower (`committee/seats.rs`) | The seat is excused. | That is committed first, and is safe if the seat lives. |
| A gatherer or a leader, for verifiers and provers | It asks another. | Only verdicts count. |
| A member with no policy, for colleagues' settings (`policy.rs`) | Nothing. | Candidates and lookups wait. |
| An empty member, for the store (`node/mark.rs`) | Nothing. | `kedge bootstrap` refuses until it answers. |
| A starting member, for a successor's mark (`node/successor.rs`) | After 1 s it runs. | A ledger must start while its store is down. It looks again every 5 s, and stops if it finds one. So a restored ledger's predecessor can run while it cannot reach its store. |
| A restore, for the old ledger (`backup/predecessor.rs`) | It does not run. | It leaves the mark that stops it, or warns that it could not. |
| The healer, for a member | It is gone. | The committee vacates the seat in its log first, which fences the machine. |
| The healer, for a spare | It is not ready. | |
| `replace`, `rebuild`, `excuse`, `switched-off`, for the named machine | It is stopped. | These check the operator's word, and do not replace it. Each is followed by a fence, an excuse, or rule 9 of rejoining. |
| `wait`, `roll`, `upgrade`, `bootstrap`, `token revoke`, `teller dismiss`, `vacate` | An obstacle. | They fail or wait, and name the node. |
| A truncation, for other shards' maps and books (`last_resort/extent.rs`) | Unknown. | It reads the store or fails. An unknown count is `None` in the amendment. |
| A backup, for shards, keys and returns | Unknown. | It warns, or marks that part as incomplete. |
| A client's survey, for shards' maps | One may be silent, since two shards know of each move. | It lists any more as silent. |

## Options for the comparison

| Option | Why not |
|---|---|
| Count arriving bytes as life, and keep the timeout | It does nothing for a slow disk, which sends no byte for a long time. |
| Wait for all four | A dead main member would keep every restarted colleague from health, and so stop a roll. |
| Wait for three only while the store is away | A member cannot tell whether its colleagues' couriers reach the store. |
| **Always wait for three** | Chosen. With two colleagues down, no further member may be stopped anyway. |
