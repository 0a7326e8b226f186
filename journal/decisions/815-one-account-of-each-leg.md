# 815. One account of each leg

## The problem

The ledger ran entries rightly, and four readers each worked out afterwards which legs had come from a hold. Events went by amounts. Payout files and Python went by adjacent records. Refunds added a position to a nonce. All were true before entries, and testers broke each in plain use: [unpaid bills were called paid](../bugs/ze16-an-unpaid-bill-was-called-paid.md), [events named the wrong legs](../bugs/ze5-events-named-the-wrong-legs.md), and [a refund got another's answer](../bugs/zr4-a-refund-got-another-legs-answer.md).

## The choice

`Deed::legs`, in the ledger crate, gives each leg its position, step, transfer and hold. It goes by the steps. A capture step draws on its own hold. A split capture is a step that hands money to the payer, and then that payer's very next payments, if they fit into it. No entry has such a step.

| Reader | How it gets that |
|---|---|
| Answers, resends, status checks, holds | The teller has the request, and calls it. |
| Events, webhooks | The member calls it, and each record has a cause of its own. |
| Payout files | `Client::hold_turns` asks two members for the requests behind a hold's payments. |
| Python | `GET /v1/payments/{hold's account}/{nonce}` has `hold_change`. |

## What else was considered

- **A hold and a step on each line of a statement.** The index has only records, so that a statement needs no block and outlasts an outage of the store. Rows could gain the fields from level 6 on, but older history would lack them, and each reader would keep a second way. Reading the block for each line would make every statement depend on the store. So lines keep their `leg_id`, and the two readers that need more ask about a hold's own payments. Nothing was measured.
- **A new format for the events' holds.** It turned out not to be needed. A cause was already encoded once for each record, so members now vary it, and a released teller gives the right `hold` too. Only `step` is new. It is version 2 of the sections, from level 6, and only for replies that have an entry.
- **Keeping the presumed leg as a hint.** It would have served splits that were refunded before the upgrade. But nothing in such a refund tells a split from an entry, so it could never be the answer.

## What it costs

A payout file reads one block's requests for each block in which a hold with a reference changed. While members run two builds, their sections differ for a block with such an entry, and a reader asks until two of one build have answered.
