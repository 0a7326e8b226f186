# 432. Deposits are compared, scrubbed and split

## The problem

Three trials on real processes, each during an outage of the store:

- Three main members came back with old disks, one at a time, and each was healthy before the next. Only a disk without a certain note copied deposits, so final blocks were on no disk.
- One bit flipped at three members in turn. No scrub read the spool, and a bad record hid the rest of its 64 MiB file.
- A bucket of 900,000 accounts moved. Its block had 35 MiB, main members took that message for a proof, and the shard stopped.

## Comparing

A main member reads its colleagues' spools at every start and after any damage, and appends what its own disk does not give back. It goes by each object's hash, so a false object does not stand for the true one.

Exchanging lists of hashes would move less, and would let a member copy only what has fewer than three copies. It was rejected because members of the earlier build cannot give a list, so there would be two mechanisms. The cost is that a restart during an outage reads all four spools, and leaves that member with all deposits where it had three fifths.

An answer now says when it has reached the spool's end. Before, the copy ended only on an empty answer, which a busy ledger might never give.

## Reading past damage

The files' format is unchanged, so the earlier build still reads them. A record's length is the sum of two lengths inside it. If the three agree, the reader skips that record. If not, it searches for the next place where they agree and the checksum holds. Trusting the outer length alone is wrong: one flipped bit can land it on the start of a later record, and hide those between.

## Parts

| Option | Outcome |
|---|---|
| Let the links take a longer deposit. | Rejected. The limit only moves, and a bucket can have 33 million accounts, which is over a gigabyte. |
| Join the parts in the main member's memory. | Rejected. One stolen shard member could make every main member hold gigabytes. Copying between main members would need parts of its own. |
| Make each part an object, all the way into the store. | Chosen. Main members need no new code for keeping, comparing or passing on, and hold no more than a part. Whoever misses the whole block joins the parts. |

The store then has such a block twice, until a retention deletes its folder.

Before the upgrade, no message that the earlier build can read holds such a block. It then waits for the store, with an alarm, and is no longer sent to break the link. Letting it become final with no copy would trade a stop for a loss.
