# 480. A salt that is saved with its transfer

## The problem

Two Python processes read one nonce, signed equal transfers with `client.sign`, and both heard `credited` for one payment ([U17](../bugs/u17-two-signers-were-told-of-one-payment.md)). An order also heard `credited` for an equal payment by key ([TB2](../bugs/tb2-an-order-is-told-of-a-payment-by-key.md)). Both were called impossible to fix, because a second signer and a first that has restarted sent the same bytes. They need not.

## Options

| Option | Result |
|---|---|
| Draw the salt in `sign` | Tried before. A saved transfer got another salt, heard `conflict`, and was paid again. |
| Draw it when the `Transfer` is made | Chosen. It is saved with the other fields. |
| Call every replay of an unsalted order a lookalike | Not built. Nodes resend by themselves at a failover, and clients resend to wait for a later stage, so payments that are nobody else's would end in doubt. Saved batches would lose their outcomes. |
| Refuse every unsalted transfer | Not built. A batch has no place for salts. To give it one, a member would have to say which of several overlapping batches in a block took each nonce. A unique reference already does the job. |
| Refuse a new transfer that has neither a salt nor a reference | Chosen, at the nodes' `Pay`. If its nonce is used, it is a resend, and gets its outcome, or `lookalike` if the winner has a salt. |

The first guess was that the salt alone would do. It would have brought the old fault back for programs that save a transfer's fields, and make the object again. So `sign` never calls a transfer unpaid that has lost its nonce to one with the same terms: it raises `Lookalike`. Only a wallet and `sign_salted`, which know that their salt is the only one, get `Conflict`. A copy with changes draws a new salt, or two threads that share a draft would share one.

In a Python batch, a transfer with no reference has its salt for one, so such programs go on working.

A leader now answers `conflict` for any equal payment by key. If the order has a reference, the client turns that into `lookalike`, since it may be a saved result of `transfer_for`, and `conflict` would invite a second payment. New results of `transfer_for` say that they are bills, and follow a lookalike by reading it.

## What it does not cover

Without a salt, the reference is the payment's name, as an idempotency key is. Two callers that give one reference to two unsalted transfers with the same nonce and terms have sent one order. The Rust pipeline and the `Node` service take bare transfers as before: they report `replayed`, and leave salts to their caller.
