# MO14, RQ1 and TB4. A request that its owner signed read as what it was not

## How it showed

**Found by** three independent tests, of money, of self-signed requests and of clients.

An empty sweep before a payment of 500 showed as two legs of 500. A stranger's payment showed as a customer's capture. An empty sweep before a hold left a block with no events.

## Cause

Tellers and events each matched steps to records in their own loose way, and a teller believed the mark in a signer's digest.

## Fix

`Deed` shares a request's records out among its steps, checking each against its step, and says what is a leg and what is a capture. Every reader uses it. A mark counts only if the steps are that call's.

## Cost

An empty sweep no longer takes a leg's number in events. A sweep to a till just before a change of limit can still pass for that change's repayment, or the reverse: the records are the same, and so is the money. A bare status check of a key still goes by the key's row, and not by the block.

## Tests

`crates/teller/src/content_tests.rs`, and `no_signer_passes_a_control_and_every_request_reads_as_what_it_did`
