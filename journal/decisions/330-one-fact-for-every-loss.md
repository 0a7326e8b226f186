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
- Three old disks lose blocks with no amendment, with or without `last-resort serve`. See [below](#why-serve-notes-nothing).
- If a bucket was on its way to the shard, and its source is down during the command, the amendment misses it. The command warns of that.
- A teller that has not read the roster yet takes one member's word for the edition. For those 5 s it can also pay a remembered name's lost number, and the payment is declined or returned.

## Why `serve` notes nothing

`serve` drops no entry. Old disks have dropped them, and `serve` only skips the question to the main shard. That question finds a missing final block and nothing else.

- If no final block is missing, the committee would have served from the same disks without the command. No machine that takes part knows of a loss.
- If one is missing, the committee halts once it hears the main shard. The ids that it gave meanwhile may be those of final payments, which no later amendment can change.

A suspension would end only with an amendment, which takes the main shard. `serve` on a shard is for when that is out of reach, such as for a backup after it is lost, so the shard would never serve.

Serving only reads would close the second case. It would take away the payments that the command is documented to bring back, and was not built.
