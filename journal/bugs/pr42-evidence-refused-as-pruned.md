# PR42. Evidence of a payment was refused as `pruned`, and not as `not_kept`

**Found by** an independent tester, on real processes. Only the reason was wrong (D17, D50).

## How it showed

With a retention and no fault, `GET /v1/payments/P/N/evidence` gave `pruned`, with a feed's cursor, in 9 and in 11 of about 8,600 calls. [The API](../../docs/integrating/reading.md#what-is-no-longer-kept) promises `not_kept`.

## Cause

The client first finds the record, and then asks for evidence of that place. If the block had been pruned in between, or at the next member, it passed on the refusal of that second question.
`Client::was_salted_with` did the same. So did `kedge evidence payment`, which also said that there is evidence only of what is final.

## Fix

All three give `NotKept`. The new `Client::outcome_evidence` takes a record that has been looked up. `record_evidence` is asked for a place, and still gives `Pruned`.

## Cost

None.

## Tests

`an_outcome_that_is_pruned_in_the_middle_of_a_call_is_refused_as_not_kept` fails without the fix, for all three calls.
The tester's case, with the fix: of 8,033 calls, 1,416 were refused as `not_kept` and none as `pruned`.
Another independent tester reran it: none of 6,175 calls was refused as `pruned`, against 22 of 6,158 without the fix.
