# 221. Are the changed tests as strict as before?

Somebody who wrote none of the changes read the diff of the existing tests since 6820112f. No fault test had a limit, timing or seed changed to make it pass. Two checks had become weaker, and one helper was wrong.

## Mended

| Test | What was lost | Now |
|---|---|---|
| The oracle's P1 | A release or a loan counted as durable if **any** earlier step about its payer was. | It must be that hold's release, or a change of limit between those two accounts. |
| `levels.rs` | No test in CI had a node return after a switch, `--without` succeed, or a build meet a level that it lacks. | One test of real processes and one of links do those. Two real builds still meet only in `rolling.py`, which CI does not run. |
| `Node::is_alive` | Nothing, but it called a node gone while some threads held its folder. A process of 40 threads was a zombie with live threads 10 times in 10. | It waits for the last thread. |

## As strict

| Change | Why |
|---|---|
| P1 no longer blames an order that has a reference for a record that has none | Seed 0 was traced. The record was the loan of a `Limit` in entry 78, on five disks. The order with that nonce was another payment, in an entry that one disk had. The oracle was wrong. |
| P9 lets an acceptance go to any member | The prover that it names must still have sent that verifier a genuine proof. |
| A deep lookup may omit an earlier home | Only if the bucket arrived before `since`. Other lookups are judged as before. |
| The model's interpreter replaces the pay-only check | It checks the deadline, the decline and its step, the signer, and every record. A payment's nonce is checked too. The epoch is matched apart from the steps, which matters only if two requests share a lane's nonce, key and digest. |
| An opening is judged by the present owner | That is the same unless the account was rekeyed. |
| The oracle forgets answers at a rebuild | Only in those scenarios, and it first requires that no final block is lost. |
| Hostile seeds play other scripts | No draw was removed, and a test still requires every kind to occur. The old kinds get 84 to 89% of their draws. |
| The spare draw in `power.rs` is gone | The system was changed until the scenarios passed with their old limits ([200](200-tests-that-hung-on-their-dice.md)). |
| Golden bytes | Against 9ce1192c, 26 lines differ. They are messages, or are invented by driving a decoder that has new variants. The release's corpus has 64 encodings of each of those stored formats, and all keep their bytes. Against a908fe0b, 15 such lines differ, and 34 that follow from an opening in a second currency, which has a new record. Its leaders refused such openings, so no folder has one. |
| A status check is refused while the payee's shard is down, and the plain feed has fewer openings | The old assertions were of the wrong answers. |
| The keyed check allows gaps in the plain feed's tickets | The whole feed allows none. |
| SE42, SE46, SE47, RE58 | `should_panic` is gone. The ways in which a replacement went untold are now shown to be refused. |
| `Dev::start` has no teller | The released tests had none. No assertion changed. |
| Editions, heights and three promise stories (b8e65b60) | The numbers follow a new ledger's first amendments. The story of forged rosters is stricter. Version 5 replaces 6 as the folder that is refused, since 6 is migrated. |
| `keyed/callers.py` | Only an annotation has changed since its first commit. `keyed/reads.py` lost an excuse. |

## Weaker, and left so

- **SE19.** The test asserted that the genesis alone refuses a forgery by three retired keys, and was marked as failing. It now passes, and asserts that only of a reader with the cluster file. The rest stays a known issue.
- **The allocator.** At the release, a burst's pages had to be gone at once. They now have 8 s, because the product keeps them for 4 s on purpose. The step from 5 to 8 s came with the removal of the test's own `collect`, so the product must do that. The limit of 128 MiB is unchanged.
- **Harsh seeds 63391, 62440 and 72408** are named for the bugs that they first showed. With the dice shifted, they are only three more storms.
- **The keyed check's upgrade** has only a wallet paying, since tellers can no longer be set up on old nodes.
- **`bench --check --keyed`** passes a new account with a used nonce and no balance, as an ended hold is.
- **With an object store,** the simulator's clients accept `Used` for any resend, and not only for an evicted one.

## A second reader, after the last changes

- The restore's kill test masks the one setting that is now drawn at random, and still fails if the files disagree about it. It is as strict.
- The liar and the wait for receipts of [229](229-a-deposed-leader-and-owners.md) hide no lost receipt. A receipt in flight at the end now gets the usual 90 s.
- The allowances for an object store and a rebuild apply only to the scenarios that have one.

**One failure is unexplained.** `a_pruned_batch_is_refused_whole_while_two_members_are_paused` left 1,207 of 2,000 orders unanswered after its 20 s, once, at a load average of about 200.
The pacing of reads at starved members is the likely cause. The test is unchanged. It took 8 to 11 s in all in seven further runs.
