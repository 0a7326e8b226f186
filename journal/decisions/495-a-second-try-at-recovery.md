# 495. A second try at the store, recovery and the upgrade

Somebody who did not write [410](410-no-ledger-below-level-4.md), [420](420-one-level-everywhere.md), [430](430-the-policy-decides.md) to [432](432-deposits-are-compared-scrubbed-and-split.md) and [440](440-vacating-a-seat.md) to [443](443-two-acts-that-pay-twice.md) tried to break them on real processes. Three callers paid by key throughout. After each story every key was sent again, every balance was compared with the callers' books, and the ledger was audited. These were debug builds on four busy cores, with a directory as the store, so they say nothing of speed or of S3.

## What broke

### A drill stopped the real ledger

A restored ledger was bootstrapped without `--rehearsal`, on a machine that reached the store and no old shard. It left its mark, and all ten members of the real ledger exited.

| Option | Outcome |
|---|---|
| Leave the mark only with a flag. | Rejected. Whoever follows the released steps after a real disaster would have no guard. |
| Watch the members' words in the store. | Not enough. A word changes only with progress, so an idle ledger looks dead. |
| Have members write a heartbeat. | Rejected. It costs a write for each member for ever, and needs clocks or the same wait. |
| Write a random question, and have shards' members copy it back. | Chosen, and a word that changes counts too. A member reads one more object at each look. |

Members now look every 5 s, and `bootstrap` waits 12 s. An idle ledger was found in 0.6 s, and a busy one of the real 1858dafc in 2.9 s, by its words. Silence is still no proof: a ledger that is off or cannot use its store just then gets the mark, and so did an idle one of 1858dafc. The manual has the way back, and a test takes it.

An empty mount point would have taken the mark too, and the command would have said that the old ledger was stopped. It now warns unless some member has written to that store.

### A restore forgot the policy

The old ledger honoured keys for 720 hours. It was restored with a new topology, as new machines need, and the new ledger honoured them for 168, without a word. A caller that repeats a key on the tenth day would then pay twice. The first dealt number could fall too, into the operator's own numbers.

A restore now takes the larger of the topology's and the old policy's. Refusing a topology that differs was rejected, since nobody means to lower either in a disaster. A topology without a store gets a warning, because drills and the released steps use such files. `kedge policy` now keeps the roster in the operator's folder, so that a change after the last backup counts as well.

### Half a switch looked whole

`kedge upgrade` was killed between the level and the policy. `kedge status` showed a healthy ledger at level 5. Payments, deposits and a rebuild worked in that state, but only `policy` and `admit` said what was lacking. The status now says it.

A teller of 1858dafc that ran on after the switch stopped paying at the first rebuild, since it may not read the roster. The guide had said only that it goes on.

## What held

- In an outage of the store, with deposits in parts of 256 bytes: a move, four new main disks in turn, two killed leaders, and then the loss of both shards during a second move. Both were rebuilt. A shard was then admitted in another outage, given a bucket, lost and rebuilt, and the ledger was restored.
- A roll from the real 1858dafc, old nodes on empty disks beside new ones, main members rolled back while they held deposits, a rebuild, a whole roll back, a roll forward and the switch.
- `kedge upgrade` refused a shard on another store and a member with none, and took the longest of two windows.
- A copy of the store under a shard and two main members, and under a shard and three. A reboot of all on an empty mount point, with two new main disks. A shard was lost after each.
- An emptied store and `--new-store`, and `--no-store` while deposits were held, each followed by a rebuild.
- Two `kedge policy` at once, and two `kedge replace`: one of each was refused. Six replacements, of leaders too, were killed at random and repeated while two colleagues paused.
- A backup or a rebuild from a stale copy or an empty folder named what it lacked while the main shard ran. With every node down, nothing can tell a stale copy from the store.
- `kedge dev` was killed nine times while it migrated, switched and started each of two frozen ledgers. No recorded answer changed.

## A wrong guess

Some ids changed in the first rebuilds. The callers had waited for `credited`, which within one shard is not final, as the manual says. None changed once they waited for finality.

## The changed tests

| Test | Verdict |
|---|---|
| `a_candidate_waits_until_its_block_is_stored` | Weaker. Halving the round trip kept its check, but hid that a store with a round trip of 700 ms now outlasts the default wait, so its blocks are deposited. It now also runs at 700 ms, with twice the wait and with the default. |
| The nine moves that wait three seconds | As strict, and more certain to play their stories. But they no longer cover a move in a member's first three seconds, which `a_move_to_a_silent_shard_just_after_the_start_freezes_no_bucket` now does. |
| `two_buckets_that_fit_only_apart_arrive_though_each_takes_minutes_to_fetch` | Its buckets have a sixteenth of the accounts, and the same twelve parcels, cuts and time limit. It still demands that they meet. As strict. |
| The expected failure of a block that main members refuse | As strict. It fills their disks, and its old story is now a test that passes. |
| The three switches to level 4 in an outage | They cannot happen any more. The switch to level 5 refuses in an outage, which has a test. |
| The two rebuilds with a shorter window | Weaker, since a unit test does not run the command. By hand, the command refused 168 hours where the lost members had 500. |
| The refusals of a member that answers | Gone by design. Stand-ins keep the same checks. |
| `without_a_leader_only_a_stand_in_...` | As strict, but for the advice to a new machine that a roll call awaits, which no test on real processes now shows. `switched_off.rs` still checks the refusal of a node that answers. |
| The two switches of `levels.rs` | As strict on the frozen ledger: two members of each committee are down, under load. |
