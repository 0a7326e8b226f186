# 035. Whose payment is it?

## The problem

An independent review ran `kedge pay 1 2 250` ten times at once. All ten said "credited" and exited 0, and the payee
gained 500. Each had read the next nonce, and signed the same bytes as the others with that nonce. The ledger rightly took those for
resends. Both wallets and `kedge pay --stdin` did the same, and nothing in an answer said that it was a replay.

A caller that picks a nonce must be able to tell its own transfer from an identical one. A transfer has no field to spare for that:
it is a payer, a nonce, a payee, an amount and the caller's reference.

## The options

| | |
|---|---|
| A random reference, when the caller gives none | It does nothing for callers who give the same reference. And `kedge pay 1 2 250 --nonce 0`, which is how a person resends, would get a conflict from its own first attempt, and invite a second payment. |
| Take `replayed` for a lost race | It is right until an answer is lost. After a failover the replay may be the caller's own attempt or the other's, and either guess is wrong about money. To say "unknown" instead would fail payments at every failover. |
| A salt in `Transfer` | It is sound. But it changes the signed bytes, and every record, receipt and piece of evidence, and every payment pays for it. |
| **A salt in the batch** | Chosen. No stored or signed format changes. |

The salt is a second order with the same nonce as the transfer, and a random reference. It can never execute, but it makes the
batch's signature unique, and blocks keep their inputs. A leader logs a batch only if the batch will take a nonce. So when a salted
transfer is answered as a replay, the client asks whether the record's block holds its signature. If it does, the payment is the
client's own. If not, the batch can never execute, so the conflict is certain and the next nonce is safe.

The Rust client's pipeline asks that question, and every node's front door uses that pipeline. So a caller over HTTP only adds the salt.
A payment that meets no rival and no failover asks nothing. Its cost is one void order in the block, which the counter `voids` shows.

A payment that loses its nonce to a *cancellation* does not try again. Whoever cancelled was told that it will not be made.
Cancellations need no salt: the caller names the nonce, and two that are identical both get a true answer.

## What `replayed` means

It is true if the ledger had the order before the attempt that it answered. That includes a client's own retry after a failover.
We could not make it mean "an earlier *call*", because two calls with the same bytes cannot be told apart. What does hold is that at
most one answer for an order says false, and the simulator checks that.

## How it was checked

Eight loops of `kedge pay 1 2 1 --reference same`, and four Python wallets on another account, ran for 45 s while their
shard's leader was killed 15 times. The commands reported 854 payments and the wallets 590. None failed, and the payees gained exactly that.
Four `kedge pay --stdin` of 1,000 identical lines each, at once, made 4,000 payments.

## What is left

- The salt lives only as long as the process. After a command has ended with "unknown", `kedge pay --nonce N` takes any identical
  transfer with that nonce for its own. Unique references avoid that. [The command now prints its salt](../bugs/cl3-lost-salt.md).
- Racing for nonces is correct and slow, and a payment that loses until its timeout ends as a conflict. An idempotency key in place of
  the nonce would remove the race, and the salt with it. [The command now takes turns, and never a second nonce](../bugs/cl42-a-resend-beside-its-first-run.md).
