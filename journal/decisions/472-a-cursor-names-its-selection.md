# 472. A cursor names its selection

## The problem

The `next` of a page that was newest first, sent back without `order=desc`, gave the same lines again and then said that there were no more. A node also took a bare place for any account ([U20](../bugs/u18-u20-released-answers.md)), though a teller did not: each door had its own rule.

## The options

| Option | Why not |
|---|---|
| Have the cursor carry its order and period, and go on by them. | A cursor is a place and 64 bits in the protobuf API, and a period takes 128. |
| Mark only selections other than the default. | An ascending cursor with `order=desc` would still pass. |
| Hash the selection into the mark, and refuse a mismatch. | Chosen. The text keeps its form. |

`Cursor::admit` is the one rule, for tellers, nodes and commands. Between a client and the members the mark names only the account, because the client changes the period as it goes from home to home.

Marks of earlier releases name no selection, and fit any. The first release's name no account either. They are still taken, since readers have saved them, and a cursor at the end of a statement has no line that could show whose it is. While a ledger is at level 4, tellers and nodes give the old marks, which both builds read.

## The other cursors

- An event's id is a cursor, and must be the same for every reader. It is a place in the whole stream, which has one order. Without `buckets` a reader gets more events, and skips none.
- A feed has one order, and its mark names its shard.
- A list of holds has no order or selection. Its cursor fitted every payer of the same bucket, and now begins with its payer.
