# KY6, KY10, KY12. A name that could not be read hid the key, or a fault

## How it showed

**Found by** an independent test of keys and tellers.

The same request got 409 if its payee was opened between the name's lookup and the key's (KY6). While the name's shard was down, a resend did not say that it was debited (KY12). An unknown name hid a malformed transfer in a batch (KY10).

## Cause

A failed name ended the work on a transfer.

## Fix

A transfer's shape is checked before its names. After any failure of a payee's name the key is read. If it is used, the answer is 409 only if the name is unknown even then. Otherwise it is 504 `wait_timed_out`, with the key's outcome.

That left KY12 and MO8 with a 504 in place of 200. From level 4, a request notes its names in a [fingerprint](../decisions/342-fingerprints.md). If those are the resend's, the teller takes their numbers from the request, on two members' word, and compares as usual.

A payment from below level 4, or one that was first sent by number, still gets the 504, and must. Take two names of one bucket. In one history the first was opened with the number that the key paid, and in the other the second was. Only the stopped shard differs, and the resend needs 200 in one and 409 in the other.

## Cost

A transfer with names is checked twice.

## Tests

`a_resend_by_name_shows_its_debit_while_the_payees_shard_is_down`

`a_request_is_not_called_another_because_its_payee_was_opened_meanwhile`

`an_unknown_name_hides_no_fault_that_stops_a_batch`
