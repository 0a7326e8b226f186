# 671. Debts

## The problem

An overdraft needed a float with the whole limit in it, and nothing could take an account past its limit, as a chargeback must. Both need money that no supply holds. Signed balances would give that, but any +x beside a -x keeps a signed sum, so the main shard's check would bound nothing. And every payment would pay for wider numbers.

## What was chosen

The ledger lends as a float does: a debtor is given its whole limit when that is set, and what it lacks when a payment is forced. Only those steps make money. Payments, holds, computed amounts and a teller's view of an overdraft did not change at all.

| Question | Choice | Rejected, and why |
|---|---|---|
| What is counted | Two totals in each shard's header, which only grow: lent and repaid | A total of debts in each bucket and hand-over. It changes with every payment of a debtor, and would have changed three more formats. |
| Who may lend | A lane with `credit`, after an amendment. Until then no header has the totals, and the main shard refuses one that does. | A right that `dev` or `upgrade` grants. It can make money. |
| What bounds the sum | Each shard may have out a 2,048th of the room below 2^64. | A bound for the ledger, which no shard can see. |
| An old overdraft | It stays funded until its owner names the lender and the expected amount. The repayment is binding. | Converting all at an upgrade. The ledger does not record who lent. |
| A limit's width | 56 bits, which hold any ceiling | 64, which would have made every account longer |

## What it costs

- `lent` counts limits that nobody has drawn. `kedge audit` also adds up what is drawn.
- Money that a debtor above its limit receives cannot be spent, but counts as lent until its limit is set again.
- Lending from a float was not deleted, because a level-4 ledger needs it.
- No rights travel, so a forced payment cannot be part of an entry between buckets.

## Wrong guesses

That only the audit adds balances up. So did the export, the console and the load generators' census.
