# CL81. Other cursors that name no home still repeated a statement

**Found by** an independent review of [CL80](cl80-a-place-in-a-later-home.md).

## How it showed

An account left its shard and came back. Its statement then took a feed's `next` from the second stay for a place in the first, and so went on through lines from before it.
It did the same with a place that was marked by hand, as the API's page advised for a restored ledger, and the `Node` service did it with a bare place too.

## Cause

Epoch 0 means both "the first home" and "no epoch". CL80 told the two apart by the ledger's mark, which a feed's cursor has too, and which anybody can copy. A member did not look at all.

## Fix

A statement's cursor with epoch 0 has a mark of its own: the first eight bytes of `hash("kedge/first-home", ledger's id + height + index)`. Any other cursor with epoch 0, but the beginning,
names no home. The client and the `Node` service both refuse it once the bucket has left its first home. A statement's mark fits no other place, so one that is copied is refused as `OTHER_LEDGER`.

An epoch that can be absent would have said it more plainly. But a caller with the older schema drops an epoch of 0 from a `next`, and would have been refused in mid-statement. Every caller already keeps the mark whole.

A cursor with an epoch, or from another account's statement, is still taken at its word. No page of the documents leads to either.

## Cost

A `next` in a first home that an earlier build gave is refused once its account has moved. In a restored ledger, only a feed's mark can be added to a place.
A cursor that names no home costs a member one more question of its own history.

## Tests

`no_cursor_that_names_no_home_repeats_the_statement_of_an_account_that_has_come_back` tries four such cursors on the client and on a member. Without the fix, seven of the eight are taken.

The lab's reader makes its own cursors, with an epoch that it knows, and now gives them a statement's mark. A test of a restored ledger now expects that mark on a member's `next`.

An independent tester went on from every `next` of a statement through five stays, over HTTP. No line was missed or repeated.
