# 115. Whole-ledger commands hold a bucket at a time

Audit, export and backup held up to eight shards with their trees, and restore the whole ledger: 110 GB at a billion accounts, by computation.

A download already comes in tree order, and a state root needs only each bucket's root and total. So `Scan` hashes a bucket as it ends, and gives it to a sink. Each attempt has a new sink, and only one whose scan reached the anchored root is used. No message or backup changed.

| Choice | The other option |
|---|---|
| Export merges buckets from a temporary file. | Printing in tree order needs no file, but changes the order that scripts rely on, and prints accounts before they are checked. |
| Restore audits, and then reads each bucket again and compares it with its audited root. | One pass would write the new ledger before the backup is known to be whole. |

One shard of 16 million accounts, one run each, on a loaded machine. The restores ran one after the other, and the other old figures are from an earlier run.

| | 9ce1192c | now |
|---|--:|--:|
| audit, export, backup | 25, 28, 27 s; up to 2,598 MB | 19, 22, 19 s; 33, 97, 30 MB |
| restore | 29 s of CPU, 3,963 MB | 12 s of CPU, 24 MB |

Nothing larger was run. Receipts and buckets in flight are still held whole, and `kedge reconcile` still holds 24 bytes an account.

A test that is expected to fail (CL51) began to pass, but only because its liar sent no books. The liars now send what a scan accepts, and it fails as before.
