# CO72. The main shard falls into doubt long after its restarts, and waits for a stopped shard

## How it showed

**Found by** the simulator's harsh storms.

`kedge-lab sim --harsh --seeds 72408` failed with "P12: block 9 of shard 0 is not final", both at 898926de and with the fix of ST41.

Three main members restart many times until 4.4 s, and then the main shard serves. At 10.6 s three members of shard 1 lose power. At 11.6 s all five main members open a doubt, though none has restarted.
They ask every shard for its newest anchor, and anchor nothing while shard 1 is down. P12 allows that wait only if the restarts happen while the shard is stopped. Nothing is lost.

## Cause

Until 2.7 s the storm repeats some messages, 1 to 12 s late. `Committee::receive` heard a message's doubts before it looked at the addressee. So a late copy of a message between two processes that had both ended
opened a doubt that no living process had heard of. A trace of that seed shows main-0 and main-3 opening such doubts, from messages to other boots, and the other three then hearing of them.

## Fix

A member hears doubts only from a message that is addressed to its own boot. Rule 13 needs a doubt to arrive no later than any vote, acknowledgement, confirmation or answer to a roll call that rests on its floor.
Each of those counts only if it is so addressed, and still carries the doubts.

A late message from a process that has ended, to one that still runs, can open a doubt as before. It must, since its vote may count.

## Cost

A new boot hears of an open doubt up to one round trip later.

## Tests

- `a_late_letter_between_two_dead_boots_opens_no_doubt`, in `crates/committee/tests/committee/rejoining.rs`, fails without the fix.
- `a_stopped_shard_stops_no_other_after_a_storm_that_repeats_old_messages` plays the seed.

An independent tester saw both fail without the fix, and read all that a member still takes from a message to another boot. That includes whether its sender is ready and serves, but a member that serves
has settled every doubt that it had heard by its last step, and a read's index comes with the doubts. On real processes, three old disks beside two members that stayed up served nobody and then halted,
in a shard and in the main shard, also while the three kept restarting and the two slept through it. No message was repeated in those runs.
