# 310. Tellers refuse the keys from before a restore

Callers are told to resend until they have an answer. After a restore that paid again ([U10](../bugs/u10-a-restore-forgot-keys.md)). These options were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| Replay the old answer | Its transfer id, hold id and block mean nothing in the new ledger. |
| Give the keys to the new members | Buckets move, so each member would need every shard's keys, and lookups a new answer. |
| Have callers mark their new keys | That is a step by hand, at every caller. |
| **A sorted file at each teller** | A signer already answers for looking its keys up. |

The genesis has six bytes of the file's hash, so a teller does not start with a file that is missing, damaged or another ledger's. `kedge teller init`, which a restore needs anyway, copies it. A teller keeps one entry of each 4 KiB page in memory, and reads one page for each key.

No root covers the absence of a key, so a backup takes each page of records from two members. Members say where their window begins. A backup copies what the newest backup beside it has of that window, and reads only the later blocks.

**Old keys never lapse.** A date would let one teller's wrong clock pay twice. The price is that a caller who uses a key again each month must choose a new one.

**Two kinds of key are a teller's own.** An opening's key is not listed, since its name does the same work. A payment into a till that is listed counts as too old to claim, so an exchange that the backup cut in half can be sent again.

**Not measured:** the first backup of a shard with a full week of keys. It reads 4,096 records a round trip. `--without-keys` is for a ledger where that takes too long.
