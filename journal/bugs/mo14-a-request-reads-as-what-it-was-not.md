# MO14, RQ1 and TB4. A request that its owner signed read as what it was not

## How it showed

**Found by** three independent tests, of money, of self-signed requests and of clients.

An empty sweep before a payment of 500 showed as two legs of 500. A stranger's payment showed as a customer's capture. An empty sweep before a hold left a block with no events.

## Cause

Tellers and events each matched steps to records in their own loose way, and a teller believed the mark in a signer's digest.

## Fix

`Deed` shares a request's records out among its steps, checking each against its step, and says what is a leg and what is a capture. Every reader uses it. A mark counts only if the steps are that call's.

## Cost

An empty sweep no longer takes a leg's number in events. A sweep to a till just before a change of limit can still pass for that change's repayment, or the reverse: the records are the same, and so is the money.

A bare status check went by the key's row alone, and so took an owner's empty sweep for a cancellation, and its release for a payment. It now reads the request's block too, as a resend does. That is one more query, and a block from the disk if the key is old. At first 10,000 checks took 3,787 calls, where a test allows 1,500. So such reads are gathered for up to 20 ms, also for resends, and a check does not ask again once every member has refused.

After a second without the block it goes by the row, since a status check must outlast the object store. The row of an empty sweep can be that of a cancellation, byte for byte, because its signer chooses the digest. So no teller can tell the two apart then.

## Tests

`a_status_check_does_not_take_an_owners_odd_request_for_a_payment_or_a_cancellation`, `crates/teller/src/content_tests.rs`, and `no_signer_passes_a_control_and_every_request_reads_as_what_it_did`

## The end of it

[Decision 452](../decisions/452-a-keys-row.md) put a kind in the row, which members check for payments and cancellations. Any other row waits for its block, and a status check gets 503 without it. `an_owners_empty_sweep_is_no_cancellation_while_its_block_cannot_be_read` passes.
