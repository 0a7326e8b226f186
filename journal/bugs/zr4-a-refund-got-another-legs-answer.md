# ZR4, ZR7, ZE6. A refund got another leg's answer, or none

## How it showed

**Found by** two testers.

While an entry could not be read, a refund of its leg 1 got 200 with the refund of leg 2, and was never made. The resend of a refund that had been paid got 503, or after pruning 409.

## Cause

`LegId::presumed` took leg `n` to have the first leg's nonce plus `n`. An entry's legs can have other payers, and gaps.

## Fix

A refund notes the id and the `leg` that its call gave, in its spelling. Members index it under that from level 6. A resend takes the leg from the key's own request, and only if the note matches. The guess is gone.

## Cost

A member decodes a block's refunds once more to index them. A refund by `leg` that the released build made has no note, so its resend gets 503 or 409 `not_kept` while the transfer cannot be read. At level 5 a note is not indexed, so a resend is found only after pruning, by the search of the statement or of the token's accounts.

## Tests

`a_refund_of_an_entry_that_cannot_be_read_is_replayed_for_its_own_leg_and_no_other`
