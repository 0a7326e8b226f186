# 681. Debts through a teller

## The problem

[The ledger can lend](671-debts.md), but callers already set a `limit` that a float funds, and some accounts have such a line when debts are allowed.

## What was chosen

| Question | Choice | Rejected, and why |
|---|---|---|
| When floats stop lending | Once the operator allows debts | At level 5. A ledger with a fixed supply would have lost its overdrafts. |
| What `limit` means then | The same as `min`, with the same digest | A new field only. Callers would have had to change on the day of the amendment. |
| A funded line | It can be lowered, or converted by naming its lender and the amount. | Converting at the next change, which would move the float's money unasked |
| Which lanes can lend | Only those from `teller init --credit`, or `dev --credit` | All. Their key can make money. |
| Who may force | A token with the action `force` | `lend`. A chargeback also passes a freeze. |
| A refund's `force` | No part of the key's content | A new digest. A refund's is also the claim that history is searched for. |

## What it costs

- The right belongs to lanes, and lanes to a key. So a folder without `--credit` protects against a caller's mistake, and not against a thief of the key.
- A forced entry stays in one bucket, and a capture cannot be forced.
