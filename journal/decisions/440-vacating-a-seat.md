# 440. A seat is vacated before its machine is replaced

## The problem

`kedge replace --fence` could stop a shard for good, although machines had only paused. The command saw a silent seat, and its amendment waited for a paused main shard. Meanwhile that seat came back, and two others were excused. The amendment then revoked one of the three active seats. With every node up, the shard had no leader, and so nobody to seat the new machine.

The cause is that the command decided by what it saw, and the amendment acted later. No probe can close that gap.

## The options

An exhaustive model of one committee tried four rules. Any machine can be cut off, and an amendment can land at any time.

| An amendment may revoke | Result |
|---|---|
| Any excused seat | Stuck |
| An excused seat, if the other four work | Stuck |
| A seat that was vacated once | Stuck: the second amendment meets the first one's machine |
| A seat that was vacated for the generation that it replaces | Never stuck, in 2,152 states |

The last rule is built, as seat rule 9. These were the choices within it.

- **Where the signatures go.** Beside the amendment, in a new log entry, the exemption for rebuilds would not be under the operator's signature. In an amendment of their own they would cost one more of the roster's 8,192 for each replacement. So they are in a new clause, `Replacement`, which takes about 200 bytes more than a `Key`.
- **How they are gathered.** A member shows its signature in its status. That needs no new reply, and a program without the operator's key can gather them, as one that fills seats from spares would.
- **Who may order it.** An instruction needs only an `operate` token, whose holder could not make the amendment that ends the vacancy. So the order bears the operator's own signature.
- **A member that runs.** A stolen machine is never silent, so the order excuses a running member too. Followers stop hearing a leader that is named and does not hand over. That made the probes for a member's old machine pointless, and the choice of flags with them. `--fence` is still accepted, and does nothing.
- **One at a time.** The leader refuses a second vacancy until the first has its amendment. Waiting until the new machine is seated would keep an operator with two dead machines from making both folders at once, and three active seats are kept either way.
- **Level 4** has no vacancies. `replace` refuses a member there, and names `kedge upgrade --without`. Rebuilds, stand-ins and verifiers work at both levels.

## Wrong guesses

- The key is not the only amendment that can land late. A new address cuts the old machine off as well, so the vacancy comes before both.
- "Any later generation fills a vacancy" is too weak. Old ledgers have several generations of one key, so it takes a later key.
- A leader whose roster is behind can have seated a machine that it does not know of. It would have vacated that one for an order about its predecessor, so it waits for the roster.

## What it costs

A command that is killed between the vacancy and the amendment leaves four members, even if the old machine is sound. The leader raises an alarm until the command is run again.
