# 661. An archived block has an annex

## The problem

To read a transfer by id, or to refund it, a member decoded the whole block that held its request. In blocks made at 35,000 payments a second, a read cost 89 balance reads and a refund 255 payments. A cache does not help, since refunds come days later.

## Options

| Option | Why not |
|---|---|
| Put the request in the index's rows | Every payment pays for it, and the rows have no room for metadata. |
| Keep a second copy of each request | About 60% more disk. |
| Splice LZ4 pages so that an old build can read them | It is delicate, and a level gives the same safety. |
| Read ranges of an object in the store | Objects must have the same bytes in every build, for parity and deposits, and each range would need authenticating. |
| **Compress the block in pages, and keep an annex that says where requests lie** | Chosen. |

## The decision

From level 5, a member archives a block in pages of 8 KiB. Its annex divides the requests into spans of about fifteen. A lookup reads a page of the annex and then one span. The annex is the member's own: it is neither signed nor sent. Tellers compare members' answers as before, so a liar is caught as before.

The whole block is still read if it was archived before level 5, has a void batch, has a damaged annex, or has been evicted to the object store. The last matters most, since by default that is every block older than about a week. It is the next thing to mend.

## What it gave

The archive grew from 100.5 to 104.8 bytes for each payment, measured with spans twice as long as today's.

We had guessed that decoding was the whole cost, and were wrong. With the annex alone a read still cost about 20 balance reads, and a refund 9 to 10 payments. The rest was the price of each question: a call, a job, and turns of the core. [Decision 662](662-probes.md) deals with that.
