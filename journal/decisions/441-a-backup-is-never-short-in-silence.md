# 441. A backup is never short in silence

## The problem

Two faults made a last backup lack final payments, with no warning.

- A gateway in front of S3 answered `404 page not found` for 0.1 s. The replay took the first such block for the end of the shard, and saved 64 of 90 payments.
- One byte was cut off the newest earlier backup's `notes.bin`. That backup was dropped unnamed, and an older one gave the lost shard.

Both turned "cannot tell" into "there is none".

## The store

Each kind of call was checked against the source of `object_store` 0.14.

| Call | Before | Now |
|---|---|---|
| Get | Any 404 without `NoSuchBucket` was "missing" | Only `NoSuchKey` is |
| List | A 404 was "missing". A 200 with any markup was an empty folder, since every field of the library's reply has a default | Both are outages |
| Delete | Any 404 was success | Only `NoSuchKey` is |
| Put | A 404 was an outage | The same |
| Head | Only its success was used | The same. Its 404 has no body, so it could never show anything |

Asking twice, or probing a known object after each 404, would work with servers that send no error code. But a gateway can fail for just those requests, and S3's error codes are part of its API.

Two callers also dropped outages. The search for the roster took one for the store's end, and could give a roster that lacked a shard. The search for lost anchors took one for a gap. Both now fail.

## Earlier backups

Stopping at any damaged backup would let one bad old folder block the only backup that matters. So each is named, and what is sound of it is used. Accounts and receipts are checked against the cut, and need no notes. Without its notes a backup lends no keys, so the restore knows that it lacks some, and tellers refuse old keys. A partial backup without its notes fails the audit, and is then left out by name.

A folder is passed over in silence only if it has none of a backup's files, or if its cut and notes agree that it is another ledger's.
