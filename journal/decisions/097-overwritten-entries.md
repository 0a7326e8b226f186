# 097. Overwritten entries are saved beside the log

With three damaged disks, a member can hold the last copy of an acknowledged entry without knowing that it committed, and must give it up ([CO22](../bugs/co22-co24-the-last-true-copy.md)).
`kedge last-resort compare` listed such orders only until the segment was reused, and never if a checkpoint had replaced them.

Keeping them had been rejected, because every change of leader can leave such a tail, and the next would push it out. That was a wrong guess: it holds for a store of one tail.
A member gets a tail only when it holds entries that a new leader lacks, or falls behind a checkpoint across a change of term.

| Option | Why, or why not |
|---|---|
| Keep each segment that has an overwrite | It keeps a whole segment for a few entries. |
| Read the log back before segments are reused | It reads the whole log on the thread that syncs payments. |
| **Hold the entries not known to have committed in memory, and save those that a write replaces** | Built. Their payloads are shared with the committee's own log. |

Each tail is a file `overwritten-N`, synced before the write that replaces it. The newest 32 are kept, within 64 MiB, and a file takes no entry past 8 MiB.

**Cost.** Two more syncs for a write that overwrites, and none for any other. If the copy fails, as on a full disk, the log goes on without it.

**What is left.** The payment is still not in the ledger. The operator gets its payer, nonce, payee and amount, among orders that were never acknowledged, and must look each up.
A log that a start drops, because it does not lead on from the checkpoint, is not saved.
