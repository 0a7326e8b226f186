# VA7 and VA21. A proof, or an archived block, swelled 24 times in the decoder

## How it showed

**Found by** an independent review of 38db579 (VA7). Who found VA21 is not recorded.

A proof of 61 MB took 1,464 MB to decode, before any signature was checked. A message may have 640 MiB, and any member of a shard can send
one to all five main members (VA7). A block that a colleague sends to a member that refills its archive did the same (VA21).

## Cause

A bundle that repeats a main block and has empty siblings is 77 bytes long, and takes 1,860 in memory. Pieces and inputs were each limited
to 262,144, but their product was not.

## Fix

The decoder adds up the sizes as it goes, and stops past the largest block that any ledger can have. Proofs and archived blocks share that
decoder. No valid encoding changes.

## Cost

Each input is measured once more while it is decoded. The time was not measured.

## Tests

`a_proof_of_more_than_any_block_holds_takes_little_more_than_its_length_to_refuse` and
`an_archived_block_of_more_than_any_block_holds_takes_little_more_than_its_length_to_refuse`.

## Review

An independent review measured a proof of five full segments: [VA31](va31-five-full-segments.md).
