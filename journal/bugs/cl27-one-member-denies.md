# CL27. One member could deny a final payment to a caller who asked for evidence

## How it showed

**Found by** independent reviews of [CL21](cl21-false-export.md), [CL22](cl22-evidence-of-another-payment.md) and [CL23](cl23-old-height-as-newest.md).

One member answered that there was no such record, and `kedge evidence` exited 1 with `account 1 does not exist`. It could deny a payment or its arrival in the same way.
One member that refused for good, or gave an old map, also ended `audit`, `backup` and `evidence`, though four others would have answered.

## Cause

The client checked what a member showed. Nothing can show that there is no such thing, so the first denial or refusal was believed. A caller who is told
that no order has taken a nonce may pay again.

## Fix

In reads of evidence, cuts, rosters, snapshots and receipts in flight, an answer that has no proof counts only once a second member gives the same.
That covers "none", a refusal for good, and the place of an order's record. A map is checked inside the attempt, so a member with a false one is passed over.

Other reads, such as `kedge payment` and `kedge balance`, are still one member's word, as [the guarantees](../../docs/concepts/guarantees.md#where-the-promises-stop) say.

## Cost

Evidence of a payment takes one more round trip for each record that is looked up, and so does each denial. If only one member can be reached,
its refusal is reported at the timeout and not at once.

## Tests

`one_member_cannot_deny_or_refuse_what_the_others_can_prove`

## Review

An independent review ran two more cases, and both failed: [CL31](cl31-one-member-puts-off-a-read.md) and [CL32](cl32-a-lone-refusal-is-lost.md). By reading, it found no way for the rule to give a wrong answer.
