# RE9. A member that was asked directly took a cursor from before a restore

## How it showed

**Found by** an independent review of [RE3](re3-old-cursors.md).

A statement was asked of a restored ledger's member through the `Node` service, with a cursor of the old ledger. The member answered from that place,
which skipped whatever the new ledger had before it. This was what was left of [RE3](re3-old-cursors.md).

## Cause

Only the Rust client added and checked a cursor's mark. So the `Ledger` service, HTTP, Python and the commands all had that check. A member's own cursors had no mark, and it ignored one.

## Fix

The `Node` service checks the cursor of each statement and feed by the same rule, and refuses another ledger's as `other_ledger`. It marks each `next`, and the cursor with which
it refuses a pruned page. The Rust client keeps the mark on when it asks a member.

## Cost

A program that asks a restored ledger's members must pass `next` back whole. In Rust it pages a feed with `Member::feed`, because `Query::Feed` holds only a place.
As with RE3, a ledger that was never restored still takes a place that has no mark.

## Tests

- `a_member_of_a_restored_ledger_that_is_asked_directly_refuses_a_cursor_from_before`
- `a_member_that_is_asked_directly_marks_each_cursor_and_takes_only_its_own_ledgers`

## Review

An independent review read the fix, and found no way round it: `Download` takes neither question, and a wary client weighs the refusals of a feed as before. No test asks a member directly for a pruned page's mark.
