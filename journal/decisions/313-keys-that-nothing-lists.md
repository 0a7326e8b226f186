# 313. Keys from the index, and keys that nothing lists

[310](310-keys-outlast-a-restore.md) read keys from blocks, and warned if it lacked some. A resend then paid twice ([TM1](../bugs/tm1-a-backup-claimed-keys-that-it-lacked.md), [U10](../bugs/u10-a-restore-forgot-keys.md)).

## Members list their indexes

Whatever key a ledger can replay is in two members' indexes, on their own disks. A backup asks for those rows where the blocks are evicted or lost. Rows come in the order of their hashes, so two members' pages can be compared however their files are merged.

- A row has 127 bits of another hash than the list's. A teller looks for both forms, at the price of a second page read, so no list changes its format.
- A row does not show whether its key was an opening's, or a refund's second key. Tellers no longer hold those two against the list.
- Blocks that can be read still are, because a member of 249b0461 lacks the new question.

## If a list is still not whole

These options were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| Refuse the restore | The money would be lost for the sake of its keys. |
| Refuse every key for a key window | That is a week without tellers, and one wrong clock would end it. |
| **Take only keys that begin with the new ledger's id** | Nobody knew that id before. No retry can pay twice, and new work goes on. Commands make such keys already. |

An entry of zeros in `old-keys.bin` says so. The genesis commits to that file, and a later restore inherits the entry. Callers must change their keys, or the operator must give the old ones up with `accept-restore --forget-unlisted-keys`.
