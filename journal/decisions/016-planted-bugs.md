# 016. Planted bugs

## The problem

A test that has never failed shows little. So we plant bugs, one at a time, and see what catches them.
Each is a patch in `crates/lab/planted`, which begins by saying what it breaks. We chose patches over
feature flags so that no build of `kedge` has a switch for any of them. The price is that patches go stale.
The script then says so and fails, and names the commit below, to which all of them apply.

    COMMIT=269cfff STEPS="sim tests" crates/lab/planted/run.sh

It works in a scratch copy, and begins with no bug at all, to show that the same tests pass without one.

## What caught them

At 269cfff. The simulator ran seeds 0 to 399, the first fifth of those that CI runs. The committee's own
random test ran its 3,000. The tests are the library and scenario tests of six crates, all part of
`cargo test --workspace`. With no bug they all passed, and so did 2,000 seeds.

| planted | first seed | seeds of 400 | the first seed's verdict | committee seeds of 3,000 | tests that fail | such as |
|---|---|---|---|---|---|---|
| acknowledge before fsync | 0 | 311 | P1: on two disks | 675 | 53 | `an_entry_commits_on_the_third_sync_and_everyone_hears_at_once` |
| acknowledge on two disks | 1 | 310 | P1: on two disks | 1,469 | 36 | `an_acknowledgement_outlasts_two_of_the_three_disks_that_held_it` |
| credit before the anchor | 0 | 326 | P4: more than the supply | 0 | 15 | `a_stopped_main_shard_delays_finality_and_then_stops_writes` |
| accept a bundle twice | 134 | 6 | P1: a credit on no disk | 0 | 4 | `a_bundle_that_gets_into_the_log_twice_is_credited_once` |
| vote straight after a restart | 0 | 125 | P11: it votes blind | 15 | 8 | `a_late_acknowledgement_of_a_forgotten_entry_loses_nothing` |
| read from a deposed leader | 16 | 58 | P8: a stale cut | 62 | 7 | `a_deposed_leader_neither_serves_a_stale_read_nor_acknowledges` |
| anchor without a verdict | 29 | 12 | P9: no verifier accepted it | 0 | 4 | `one_acceptance_is_not_enough` |
| prune the outbox early | 10 | 48 | a member never comes back | 0 | 1 | `every_promise_holds_in_a_few_dozen_storms` |
| read before a new leader has committed | 5 | 97 | P7: a stale statement | 237 | 6 | `a_new_leader_serves_no_read_until_it_knows_what_is_committed` |
| refuse what was proposed | 33 | 28 | a refused payment is paid | 0 | 2 | `a_deposed_leader_neither_serves_a_stale_read_nor_acknowledges` |
| name a checkpoint before its fsync | 94 | 5 | P3: a member diverges | 0 | 1 | `a_power_loss_at_any_operation_leaves_a_whole_checkpoint_and_no_draft` |

Every bug is caught twice over: by a seed, and by `cargo test`. A seed costs 0.4 CPU-seconds, so the
slowest catch took under a minute of one core. The committee's test runs no ledger, which explains its zeros.

Only random seeds caught the early pruning, and those change with every commit. So it now has a script too,
`a_source_that_hears_of_one_final_credit_keeps_the_receipt_after_it`.

`STEPS=chaos` tries a bug among real processes, for 20 seconds, with the faults that its patch names. We
tried four, once each, and no bug at all, which gave no violation. It sees only harm that reaches a client,
while the simulator looks at the disks.

| planted | at | faults | violations |
|---|---|---|---|
| acknowledge on two disks | 269cfff | 5 | **none** |
| read from a deposed leader | 9a62f38 | 4 | 19, of P2 and P7 |
| vote straight after a restart | 9a62f38 | 2 | 8: members diverge, and the shard never heals |
| refuse what was proposed | 9a62f38 | 10 | 72: refused payments are paid |

## Sharper faults

Three bugs were at first caught by very few seeds ([008](008-what-the-simulator-found.md)), so we aimed
faults at them. The earlier bugs were planted by hand in an earlier commit, so the comparison is rough.

| bug | before | the new aim | after |
|---|---|---|---|
| read from a deposed leader | 2 of 200 | A leader with a slow clock is cut off as it acknowledges, and replaced at once. All five are asked for the newest state meanwhile. | 58 of 400 |
| anchor without a verdict | 4 of 200 | A prover begins to lie at a seal, and for longer. | 12 of 400 |
| accept a bundle twice | 2 of 400 | A hand-over that must fail begins as receipts arrive, and is tried up to five times. | 6 of 400 |

Only the first is a clear gain. The other two differences could be chance. We stopped there: at 1.5%, CI's
2,000 seeds should catch a bug thirty times, and both have tests that need no luck.

The committee's random test has a new disk as well, with its latest ballot and no entries. The store leaves
one when a damaged checkpoint cuts the log off from its base. That test now also fails if any of five rare
paths is taken less than once in ten seeds.

## What else it found

**The simulator was wrong once more,** in seed 904 of 2,000 at b75ca6b. A member had noticed its false entry,
and was crashed while it rebuilt. When it came back the leader's log had moved on, so it took a checkpoint in
the ordinary way, and was right from then on. The simulator went on waiting for it to stop. It now counts
such a checkpoint as the cure, and from then on judges that member's answers like any other's.

**A checkpoint that is not synced loses acknowledged payments.** We had expected it to cost only time. But the
log is cut behind checkpoints, so in seed 94 one loss of power emptied the logs of at least three members.

## Two things that are trusted

[The guarantees](../../docs/concepts/guarantees.md) have two limits where a member uses data that it cannot check. We
read the code for a way to reach either with the faults that are assumed, and found none.

| | it takes | why a bad disk is not enough |
|---|---|---|
| a false log entry is answered from until its block is endorsed | a leader that lies about replication, or faulty memory | Each frame's checksum is seeded with the one before, so a torn, flipped or stale frame ends the log. Raft replaces an old disk's tail. |
| a refilled archive has fields that no header covers | a colleague that lies about its archive, or faulty memory | The sender checks a checksum over the whole record. A member archives only blocks whose header is the anchored one, and the other fields follow from the same inputs and prior state. |

The first could be closed by answering only from endorsed blocks, which costs much the same wait that
[006](006-acknowledging-entries-or-blocks.md) turned down. The second could be closed by having two colleagues
agree on each record. We built neither: a member that lies can already mislead any client that asks it.
