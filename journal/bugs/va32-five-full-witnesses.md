# VA32. Each segment of a false proof could still hold a block's worth of accounts

## How it showed

**Found by** an independent review of [VA31](va31-five-full-segments.md).

An independent review of [VA31](va31-five-full-segments.md) built a proof of five segments with no pieces, each with as many absent accounts as a witness may have.
It took 185 MB to decode, where one such segment took 50 MB. That is before any signature is checked.

## Cause

The decoder added up the pieces across segments, but not the accounts of their witnesses. An absent account takes 9 bytes to send, and 64 to hold.

## Fix

It adds up the accounts too. No operation looks at more than two, and each operation is in one segment, so no valid proof has more in all than a whole block may.

## Cost

None. No valid encoding changes.

## Tests

`a_proof_of_many_full_witnesses_is_not_decoded_to_its_end`.
