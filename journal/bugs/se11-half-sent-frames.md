# SE11. Any node's certificate could pin 1.4 GB at any other node

## How it showed

**Found by** an independent review of 38db579.

A caller with a verifier's certificate announced the largest frame on each of six links to a member, and sent all but one byte. The member grew by 1,442 MiB.

## Cause

Any peer could open two links for every kind of traffic, and nothing counted a frame until it was whole.

## Fix

Consensus comes only from colleagues. Bulk comes only from them, or from a shard's member to a verifier. A node reads one frame of over 32 MiB at a time
from each peer, and each 256 KiB of it must come within 4 s. One turn for all peers was tried first, but a peer that sent slowly could then keep
every other shard's large proofs from a verifier.

## Cost

A link slower than 64 KiB a second cannot carry such a frame. One frame of 640 MiB is part of the protocol, so a shard's member can still make a verifier hold that
much. Each certificate can hold up to 160 MiB more.

## Tests

- `half_sent_frames_of_a_verifier_hold_little_memory_at_a_member`
- `half_sent_frames_of_a_colleague_hold_one_large_message_at_most`
- `a_colleague_that_is_slow_with_a_large_frame_does_not_keep_another_waiting`

## Review

An independent review read the fix, and ran one frame of a colleague against a member's budget, which it passes. That is [SE25](se25-one-frame-passes-the-budget.md).
