# 580. Entries in one bucket, sub-accounts, and holds that change

## The problem

A review that used Kedge as a payments company would could not pay from a promotion and cash together, raise a card hold, or capture twice. A request could already run several steps in one bucket, all or none. But no call exposed that, no two of a customer's accounts shared a bucket, and no step could use an earlier one's result. Holds expired only while a teller ran, at the price of a question to every shard each second from every teller.

The constraint was that a plain payment's bytes, CPU and memory stay as they are.

## What was chosen

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a sub-account's label goes | A third variant of the account's name, with the parent's slot. The tags 0 and 1 are those that `Option` had, so no stored account changes, and `Terms` stays 48 bytes. | A role. It needed fewer edits, but a sub-account could then be no borrower, and a restore's advance would have overwritten it. A label inside the name's hash could be forged by any officer. |
| How a hold changes | It gives all its money back to its payer, and the payer pays in what stays. | Moving only the difference. A change of expiry then takes no nonce, so a stale capture cannot be detected, and no record shows what the hold has, so a reader cannot tell a last capture from another without the whole history. |
| How a changed hold keeps its id | The id's nonce is the account's, less a count of changes. The count fits in padding, and is written only when it is above zero. | A second number in the id, which would have changed every old id. |
| `captured` and `captures` | They are read from history, 64 changes at a time. | A sum in the account. The slot is used again once the hold ends, and a leg that comes back must not count. |
| A payment that comes to nothing | It leaves a record that says so. | Leaving none, as a sweep does. Of two alike steps, a reader could then not tell which had paid, and would show the wrong `step`. |
| Expiry | An unsigned input from the leader, and a record after the payment that names the hold. | A request with a made-up key. It would have looked like today's to every reader, but a payer can sign the same key in the same block, and events are matched with requests by key. A bare payment cannot be told from an order by nonce. |
| Steps of the API and of the ledger | One for one, so an `update` changes one thing. | A map between the two in each request. Without it, a resend or a read by id could not name the step. |
| A payee's capture | The teller reads the hold's payee, which never changes, and the ledger checks that the hold does not grow. | A check in the ledger alone. An ended hold shows no payee, so any token could have left declined records in any payer's account. |

A level-4 ledger still needs the old capture, which is a release and then payments. That is only safe while the hold is as it was read. So the ledger refuses a plain release of a changed hold without using the key, and the teller reads again and takes the new steps. The same rule covers a teller that has not heard of the switch.

## Room for what comes next

- `Measure`, `Note`, `Name`, `HoldFault` and the written form of `Role` are enums whose tags are free from their ends on. A forced debit is another step or measure.
- `Terms` begins with two booleans, and no decoder takes more than 0 or 1 for either. A higher bit there can announce a sparse extension for `min`, `max`, `remote_debits` and totals, at no cost to other accounts.
- A custodian's number ([501](501-keeping-reads-apart.md)) was not added. It fits in memory only if the parent's slot is stored unaligned, which leaves three bytes. The field is the small part: the roster must give each custodian a number, each opening must copy its lane's, and old accounts need an order that assigns one.

## Wrong guesses

- That readers would need little change. Payout files take a hold's reference as paid until it is released, and found a change's second payment to be a capture to the hold itself.
- That `Timestamp(u64::MAX)` could stand for "no end" in a search of a statement. A member tries to close any period that is named.
- The simulated rebuild found a bug that has nothing to do with entries. A shard that is rebuilt with only a few blocks in the store can wait for them for good. It has a test that is expected to fail.
- That a ledger with no callers is at rest. The simulator's audit relied on that, and a hold that expired during it failed a seed. It now waits them out.

## What a plain payment pays

Tests pin a step at 64 bytes and an account's terms at 48, and the pinned bytes of a plain payment did not change. Its path gains one test for whether a later step computes, and a leader looks at the head of its index of expiries every 50 ms.

CPU a payment, in µs, in alternating runs of `scripts/cost.py --accounts 20000 --seconds 7 --run '--rate 5000 --reads 1,1,0.01'` on a shared machine. The generator is the same program in all six, so it shows how fast the machine was.

| | Members | Teller | Generator |
|---|---|---|---|
| Before (68fad9e8) | 200, 200, 133 | 158, 157, 106 | 60, 61, 43 |
| After (acc873a9) | 205, 181, 196 | 160, 145, 156 | 64, 58, 61 |

Over the generator's time, members took 3.06 to 3.31 before and 3.14 to 3.22 after, and the teller 2.45 to 2.62 and 2.52 to 2.56. So no change shows, but one of a few percent would not, and at this rate much of the cost is per round. Neither an entry's cost nor the pace of a mass expiry was measured.
