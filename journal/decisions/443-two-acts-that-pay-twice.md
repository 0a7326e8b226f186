# 443. Two acts that pay twice after a restore

The manual warned of both, and nothing guarded either.

## Running the old ledger beside the restored one

**No guard can be complete.** An old ledger that is cut off from the new one and from its store sees just what it would see in an outage of the store, through which it must go on paying. A lease would tell the two apart only by stopping payments in such an outage.

Every other case is guarded, at `kedge bootstrap`:

| The old ledger | Guard |
|---|---|
| Has a shard's member that answers the operator, directly or through its store | `bootstrap` refuses. |
| Is off, paused or cut off, and later reaches its store | `bootstrap` leaves a mark there. A member looks for it at its start and every 5 s, and exits. |
| Has no store, or its folder or operator's key is lost | None. `bootstrap` says so. |

- The guard is not in `kedge restore`, which is run on every backup as a test while the ledger works.
- The mark bears the old operator's signature. Every node can write to the store, so otherwise one stolen node could stop the ledger.
- A start waits for the first look for at most 1 s, so a store that hangs delays no recovery by more.
- The price: a rehearsal that is bootstrapped without `--rehearsal` stops the real ledger if that is silent both ways just then ([495](495-a-second-try-at-recovery.md)). That loses nothing, and deleting the mark undoes it. Paying twice cannot be undone.
- Two ledgers that are restored from the same one do not find each other. Neither has the other's key.

## Signing a teller's payment again by nonce

**The ledger cannot guard this.** An order by nonce has no key, and two payments with equal terms are both valid. Nothing in the second act shows whether it repeats the first. If the old block is lost, not even the restore knows that the payment had a key.

But only the custodian's key can sign for an account that a teller pays from, and that key is in the operator's or the tellers' folders. So the restore writes the lost payments that had keys beside the genesis, `teller init` copies the list, and `kedge pay` refuses a payment with the same payer, payee, amount and reference. Such a payment is truly ambiguous, and another reference settles it, so there is no flag. At first the signer was not compared. That refused the new owner of an account, who is the only one who can still make such a payment.

Having the teller look for an equal payment before it takes an old key was rejected: it would refuse a caller for somebody else's act, and needs a search of history for every key.

Not guarded: a program that signs with a client library, a payment whose block did not survive, and an account that was opened again under a new number. The list also tells the operator which records of a feed to leave out, which the manual could not before.
