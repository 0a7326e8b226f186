# 505. The promises after level 5

The changes of [400](400-the-level-is-in-the-genesis.md) to [483](483-marked-keys.md) rewrote many documents, and edited the checks in `testing/review` without running them. Somebody who wrote none of that compared [the list of promises](../../testing/review/promises.md) with the documents, and ran the checks.

All runs were of a debug build of 3bcbfb9b, on four cores that were shared, at load averages of 150 to 780. They judge answers, and show nothing about time. Later commits, such as [the fence for exchanges](515-a-fence-for-exchanges.md), were not run.

## What reading found

| Find | What became of it |
|---|---|
| An exchange's deadline was set by the teller's time and judged by a shard's clocks. Fast clocks could decline an exchange that had no deadline, and slow ones could let it pay an account whose closing was final. The guarantees put no limit on clocks. | [A fence of heights](515-a-fence-for-exchanges.md) replaced the deadline. |
| A sound shard that is down during another's last resort changes its newest ids. This was listed as a limit that breaks no promise. | Shown on real processes: the first id of a final payment gets 404. It is now the open bug [SS1](../bugs/ss1-a-silent-shards-ids-change.md). |
| New writes refuse keys that proxies tidy, and a moved account's past figures can need more of its homes. | Listed as narrowed. |

The list used to forbid any change to a sentence. That would have left rows which promise what is now refused. So the requirements' rows stay as they were, a document's row follows its document, and each row that promises less is named at the end. The new promises are N334 to N384.

A wrong guess: the first test of SS1 compared a resend's id with the first, and passed. A teller gives the old id until it has read the new roster, so the test now reads the statement and the transfer.

## What was run

| Check | Result |
|---|---|
| `review --quick`, `keyed --quick`, `promises --quick` | Held, and every lie that was told was caught. |
| `keyed`: `store_down`, `growth`, `moves`, `old_home_down`, `main_down`, `imports`, `rot`, and two rounds of faults | 62 promises held, over 25,688 attempts with 4,491 keys. |
| `keyed --wide old_machines_restart`, which rebuilds a shard from S3 | 71 promises held, over 17,108 attempts. |
| `promises a_backup_is_restored a_trial_ledger` | 34 promises held. |
| `promises`, 15 stories on one ledger: salts, saved transfers, batches, replacing, a stolen machine, amendments, revocations, wrong clocks, the last resort and growing | No answer was wrong in 83,400 attempts, and 69 promises held. B17 was reported broken, as below. |
| Eight `trials`: the key window, a rebuild's ids, tellers after a restore, retentions, refunds and members that lie | Held. |
| `review --losses`: stalled disks, power cuts, and replaced machines that wake | No violation in 282,238 calls. |

B17 failed because alarms stood at the end. One said that the retention was not signed, and the story that signs it had been left out of this run. So nothing was pruned in it. The other said that the shards' time was years ahead, which is [what fast clocks now leave behind](471-a-shards-time-never-goes-back.md). `wrong_clocks` now ends with `kedge accept-clocks`, as the runbook says, and demands that the alarm ends. Alone on a new ledger, that story then held.

In that run no `kedge balance` of all accounts was answered within its 2 s during the storm, so that read was not judged. It has one more round now, to tell funds from a balance. Whether that or the load was the cause is not known.

The review took a node's 402, 409 and 504 for answers, and never looked at the status. It now holds the status against the orders' states and `wait_for`. That held for 3,363 calls, and a lie about it is caught.

`keyed --quick` sat idle for two and a half minutes, until tellers had emptied an abandoned till. It may wait for up to ten.

## What was not run

- Any promise about time, the rolls from earlier builds, and `wide.soak`.
- The other stories of `promises`, among them all that prune and most that damage disks. Nor `review --first`, `review --pruned`, or the stories of regions.
- The checks print no verdict for the new rows. Nothing here reads a closed period again after the clocks have jumped, or points a member at another store. Only their authors' tests and [two](490-trying-to-break-the-answers.md) [tries](495-a-second-try-at-recovery.md) cover those.
