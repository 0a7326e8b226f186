# 846. Of all the ledgers with one backup's money, one runs

`kedge bootstrap` looked only for the ledger that its backup was taken of. Two ledgers from one backup so [both paid](../bugs/x11-two-ledgers-from-one-backup.md). [Decision 443](443-two-acts-that-pay-twice.md) had left that, since neither has the other's key.

| Option | Why, or why not |
|---|---|
| Refuse if the old store has another ledger's mark | It needs no key. But a first restore that went wrong is common, and the operator would pass the refusal by habit. Nothing would stop the first ledger, and a ledger with no store would have no guard. |
| Have a restored ledger's members watch the old store's mark | They would need its credentials for good. |
| **Leave a note in the old folder of where the new one is** | The operator has the other's key after all, in its folder. So it is checked and marked just as a predecessor is. |

The notes lead both ways, so a bootstrap also finds ancestors, and ledgers that were restored from those. The first option is kept for a mark that no note explains, which is what a second operator with a copy of the old folder sees.

A bootstrap writes its note before it reads the others, so of two at once at least one sees the other. It takes the note back if it is refused. Each further ledger that has a store and no mark yet costs a wait of 12 s, once.

Two guesses were wrong, and [a tester met both](../bugs/yh2-notes-of-other-restored-ledgers.md). A note was taken to explain a mark even if it led nowhere, and the ledger that is being bootstrapped was taken for the newest.

## What is left

- An old ledger with no store, or one that cannot reach its store, runs if it is started again. 443 shows why no guard can be complete. `test_an_old_ledger_that_comes_back_does_not_pay_beside_the_restored_one` is expected to fail.
- Two operators with separate copies of the old folder, and no old store, have nothing in common in which to find each other.
- An order by nonce has no key, so no node can tell that it repeats a teller's payment.
