# CO72. The main shard falls into doubt long after its restarts, and waits for a stopped shard

**This bug is open.** Nothing is lost.

**Found by** the simulator's harsh storms.

## How it showed

`kedge-lab sim --harsh --seeds 72408` fails with "P12: block 9 of shard 0 is not final", both at 898926de and with the fix of ST41.

Three main members restart many times until 4.4 s, and then the main shard serves. At 10.6 s three members of shard 1 lose power. At 11.6 s all five main members open a doubt, though none has restarted.
They ask every shard for its newest anchor, and anchor nothing while shard 1 is down. P12 allows that wait only if the restarts happen while the shard is stopped.

## Cause

This is inferred from the counts of doubts and from the code. The trace cuts its lines before a doubt's name.

Until 2.7 s the storm repeats some messages, 1 to 12 s late. `Committee::receive` hears a message's doubts before it looks at the addressee. So a late copy of a message between two processes that have both ended
can open a doubt that no living process has heard of. It fits that main-0, which had restarted, is the first to open it.

## What was tried

No fix has been tried. One candidate is to hear doubts only from a message that is addressed to this boot, since no other carries a vote, an acknowledgement or a confirmation that counts.
That touches rule 13, on which safety rests, and needs the committee's random tests and a review.

## Tests

`a_stopped_shard_stops_no_other_after_a_storm_that_repeats_old_messages` plays that seed, and is expected to fail.
