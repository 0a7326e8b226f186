# RE9. A member that is asked directly takes a cursor from before a restore

## How it showed

A statement was asked of a restored ledger's member through the `Node` service, with a cursor of the old ledger. The member answered from that place,
which skips whatever the new ledger has before it. This is open. It is what is left of [RE3](bug-re3-old-cursors.md).

## Cause

The Rust client adds and checks a cursor's mark. So the `Ledger` service, HTTP, Python and the commands all have that check. A member's own cursors have no mark, and it ignores one.

## What was tried

Nothing yet. The `Node` service would have to mark each cursor that it gives and check each that it takes, and the Rust client would have to keep the mark on.
Until then, a program that reads members directly must save the ledger's id beside its cursor, and begin again when the genesis changes.

## Tests

`a_member_of_a_restored_ledger_that_is_asked_directly_refuses_a_cursor_from_before`, which is expected to fail
