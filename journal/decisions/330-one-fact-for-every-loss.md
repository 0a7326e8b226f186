# 330. One fact for every loss of blocks

Four guards inferred a loss from four signs, and only a rebuild left them all. So `last-resort start` [gave lost ids to others](../bugs/r1-the-last-resort-gave-ids-away.md), and so did [a move after a rebuild](../bugs/k17-a-lost-id-after-a-move.md). The options below were reasoned, and only the chosen ones were built.

The fact is one amendment, a `Truncation`. Ids, ranges of slots, remembered names, cursors, maps and waiting clients all go by its edition.

## After `start`

Nobody knows which blocks survive until a leader has applied the best log.

| Option | Why, or why not |
|---|---|
| Amend first, and count every block that is not final as lost | Payments that survive would change their ids, and the old ones would be `not_found`. The main shard may also be down, and waiting for this shard. |
| Count losses in the shard's own log | Other shards and tellers need the count too, and a second loss can lose it. |
| Amend after the committee serves | Ids that it gives meanwhile are lost ones. |
| **Suspend, amend, resume** | Built. The committee closes its block and serves nobody until it has logged the amendment. |

The suspension is in the log, so it outlasts the command and a change of leader. The operator signs it, or one lying leader could stop a shard.

## Through moves

| Option | Why, or why not |
|---|---|
| Mark every shard's later blocks | It changes ids that other shards have just given out. |
| Have readers retrace the bucket's homes | That fails once they are pruned. |
| Amend at each move | The roster is limited, and a move needs no command. |
| **Name the buckets, and each shard's final height** | Built. A bucket's records above that height can only be from after the loss. |

## What is left

- Below level 4, `start` notes nothing, and a rebuild's ending does not follow a bucket.
- Three old disks lose blocks with no amendment, if they lack no final block and so need no command.
- If a bucket was on its way to the shard, and its source is down during the command, the amendment misses it. The command warns of that.
- A teller that has not read the roster yet takes one member's word for the edition.

## Below level 4

Nodes and tellers of 249b0461 may run at level 3, and what they give out must stay good. They give the same bare id to a lost transfer and to the next one after `start` or a move. They give the same cursor for a lost place and for the one that takes it.

So one caller has an id or a cursor from before the loss, and another has the same bytes from after it. The first must get `not_found`, or be taken back. The second must get its transfer, or no line twice. Nothing in their calls differs. `testing/open_bugs/test_level_3.py` shows the id and the cursor.

## After `serve`

At first `serve` noted nothing, since an amendment takes the main shard, and a suspended shard could not have been backed up. The wrong guess was that a suspension must stop reads. Only new blocks use ids again, so [`serve` now suspends too](../bugs/r1b-serve-gave-ids-away.md), and reads go on.
