# SE9. A payer's calls had no limit on memory, and unread streams never ended

## How it showed

**Found by** an independent review of 38db579.

Three connections of half-sent requests with a `pay` token made a node grow by 1,930 MiB. Four downloads that were left unread kept every other reader
from a snapshot, even after their tokens were revoked.

## Cause

Only `read` tokens were charged for their bytes. A stream that had timed out waited without limit to queue its last status, and kept its place meanwhile.

## Fix

Tokens that can pay are charged too, in their own set of limits. A call's own page covers a small reply, so a call that was let in is answered. A larger
reply that finds no room is broken off as unknown, unless it is a read. A stream that is not read in time drops what it has queued, and gives back its place.
An HTTP body that finds no room is now refused with a time to retry. It was called malformed.

## Cost

One token can have 12,288 calls open at a node. A stream of payments counts as one, and its requests [are charged too](se24-unread-streams-pass-the-budget.md).
The time that the metering takes was not measured.

## Tests

- `half_sent_requests_of_a_payer_hold_bounded_memory`
- `a_stream_that_is_left_unread_gives_back_its_place`
- `revoked_readers_do_not_keep_downloads_from_others`
- `calls_that_were_let_in_are_told_the_truth_when_their_token_has_no_page_left`

## Review

An independent review got past the pages in six ways, which are mended ([SE23](se23-requests-dearer-than-their-pages.md)), and by streams, which is mended too (SE24).
It added the last test, and saw it fail without each of the two changes that it defends.
