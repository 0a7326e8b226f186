# VA31. Each segment of a false proof could take a block's worth of memory

## How it showed

**Found by** an independent review of [VA7](va7-swelling-pieces.md).

This was left over from [VA7](va7-swelling-pieces.md). A proof with five segments, each nearly as large as a block may be, took 305 MB to decode,
where one such segment took 61 MB. That is before any signature is checked.

## Cause

The decoder added up the sizes of pieces within each segment, but not across them.

## Fix

It adds them up across the segments too, and stops at the first segment that takes the sum past the largest block. No valid encoding changes.

## Cost

Each piece is measured once more. The time was not measured. A verifier still reads a message of up to 640 MiB from any shard's member.

## Tests

`a_proof_of_many_full_segments_is_not_decoded_to_its_end`.

## Review

An independent review found that the witnesses were still bounded only one by one ([VA32](va32-five-full-witnesses.md)).
