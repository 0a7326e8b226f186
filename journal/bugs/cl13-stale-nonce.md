# CL13. A new payment was reported as "not kept"

## How it showed

**Found by** an independent review of 38db579.

A Rust wallet was idle while another process paid from its account, until that payment was pruned. Its next payment ended with "it may have been
paid long ago", though it had just been signed. An idle `kedge pay --stdin` did the same, and exited 7.

## Cause

Both believed their next nonce for ever. A used nonce whose outcome is pruned ends the race for it.

## Fix

Both read the nonce again if it is over a second old. The pipeline cannot take "not kept" for a conflict, because a front door cannot know that a batch is new.

A payment that is held up for longer than the whole retention, between that read and its answer, can still end as "not kept". That answer says
only that the ledger cannot tell, and leads nobody to pay twice.

## Cost

One more read a second for each payer that is busy. `--stdin` sends nothing while it waits for that read, so a stream over very many payers is slower. We did not measure it.

## Tests

`a_new_payment_is_made_though_the_nonce_that_a_wallet_or_a_stream_had_in_mind_is_pruned`

## Review

An independent review read the fix and ran its tests again. It found nothing.
