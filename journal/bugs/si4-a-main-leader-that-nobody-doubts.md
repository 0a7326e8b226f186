# SI4. A main leader that no shard could reach stayed in office

## How it showed

**Found by** the simulator's harsh storms.

In a harsh storm, the main shard's leader lost its links to every node outside its committee. Nothing became final for the 90 s that the storm waits, and
the shard refused orders. The other four members of the main shard heard that shard throughout.

## Cause

A follower doubts its leader's links when a shard sends a candidate again, and that starts the survey which moves the lead. But it compared the whole
candidate. The copy that it held had come from another member of the shard than the one that went on sending, and the two did not compare equal.
Only one shard had work, so no other raised a doubt.

## Fix

A follower compares the header alone.

## Cost

Two members that send one header can now start a survey. That ends after a few pings if the leader hears their shard.

## Tests

`a_follower_doubts_its_leader_when_a_waiting_header_comes_again_with_other_signatures`. It first showed in `kedge-lab sim --harsh --seeds 146`.

## Review

An independent review read the fix, and found nothing.
