# 055. Which garbled Raft messages break a promise

An independent review once had one member garble its committee's messages, and 40 of 120 storms broke a promise. Nobody traced them, and that code was not kept.
So the experiment was made again, and its code is not kept either.

## What was run

One member sent false copies of its messages ahead of the true ones, each with one of 57 fields set to an edge or a near miss. Payloads were left alone, since a false entry is [ST6](../bugs/st6-false-log-entry.md).

- 120 storms with every field: 53 failed. The same 120 without the generation: one failed. Another 120 without it: five failed.
- 283 scripted runs, each with one field or none, in which a leader or a follower lied through restarts, elections and roll calls. It was then **switched off,** and the other four had to
  finish every payment. Seven failed. These runs never garbled a `Compacted`, and garbled few votes and mismatches.

Nothing panicked.

## What broke

| The lie | Runs | What came of it | Is it an [assumed fault](../../docs/concepts/guarantees.md#the-faults-that-are-assumed)? |
|---|---|---|---|
| the sender's generation, in any message | 53 storms, which all stalled, and 5 scripts | The seat goes to a machine that does not exist. The liar is shut out, and a roll call can wait for its seat. | It cannot be told. A link drops a message that claims another generation than its own, which the certificate bounds. The simulator has no links. That check had no test, and now has one. |
| `ReadAt`, with too low an index or too late a question | 4 storms, 1 script | An honest member answers a read from a stale state (P7). | No: it is a lie about what has committed. |
| `Append`, with an earlier index before its entries | 2 storms, 1 script | A follower takes an entry at the wrong place (P3). In one storm it took that for committed, and refused honest leaders ever after, with an alarm. | No: it is a false log, as in ST6 and [CO43](../bugs/co43-a-false-commit-outlasts-the-liar.md). |
| `ReadAt`, with too high an index | none: it was found by reading | Other committees could not start, even after the liar was gone. | No, but it needed no trust, and is mended: [VA43](../bugs/va43-a-false-index-to-read-at.md). |

The two storms with a false `Append` were traced to the message. The other storms are grouped by how they failed, and by passing or failing otherwise once the field was left alone.
In the scripts, no other field kept the four from going on once the liar was off.

## Why a false `ReadAt` cannot be caught

A write commits on the liar and two others, which the network then parts from the remaining two. Those two and the liar are a majority, and the two see exactly what they would see
had there been no write. To refuse their reads is to refuse reads whenever two members are down. Nor would it help to believe only a leader, since any member can say that it leads.
The guarantees and the threat model named only lost and reordered payments, and now name stale reads too.
