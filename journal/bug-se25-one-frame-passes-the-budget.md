# SE25. One frame from a peer can be larger than a member's whole budget

**This bug is open.**

## How it showed

A program with a colleague's certificate announced a frame of 640 MiB, and sent 480 MiB of it. The member grew by 498 MiB, where its budget is 400 MB.
Each colleague can do so at once, and so can each member of any shard at a verifier.

## Cause

A message is read whole before it is decoded, and the protocol allows 640 MiB for the largest proofs.

## What was tried

[SE11's fix](bug-se11-half-sent-frames.md) cut this from 1.4 GB for any node's certificate to one such frame for each peer that has a use for it. One turn for all peers was
taken out again, because a slow peer then held up every other's proofs. A smaller frame would leave the largest valid blocks unproved. Proofs would have to travel and be
checked in parts, and that was not built.

The memory comes back when the link closes, which it does if 256 KiB take over 4 s. Guard the nodes' folders, and open the peers' port to other nodes only.

## Tests

`a_half_sent_frame_of_a_colleague_holds_less_than_a_members_budget` is expected to fail.
