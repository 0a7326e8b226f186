# LI87. A call with a tiny timeout said that a healthy shard had no majority

## How it showed

**Found by** an independent tester. It was then reproduced on real processes.

`kedge pay` and `kedge cancel` were run 162 times on a healthy ledger and a busy machine, with timeouts of 2 to 50 ms. 45 of them said "the committee has no leader, or this member cannot reach a majority".
The outcomes were right, and nothing was lost. But that reason sends an operator to look for dead members.

## Cause

While the client looked for a shard's leader, it took any member's answer to mean that there was no majority, until its stream to the leader was open. It did so even if the answer named a leader, or came from it.

## Fix

The client gives that reason only once a member knows of no leader, or a follower has failed to relay a stream to the leader that it names. Otherwise the shard has not answered in time.
Since [LI94](li94-a-shard-that-answered-was-called-silent.md), it also gives it if the elected member does not lead.

## Cost

A call that ends just after a majority is lost, while the survivors still name their leader, now fails as unreachable. Both reasons are `UNAVAILABLE`.

## Tests

`a_shard_whose_leader_has_yet_to_answer_is_not_said_to_have_no_majority` failed without the fix. `a_shard_with_no_leader_refuses_and_stops_no_other` still demands the old reason where it is true.
With the fix, none of the same 162 runs gave that reason, and a shard with three members killed still did.

## Review

An independent tester paid 100 times on a healthy ledger with timeouts of 4 to 50 ms. None gave that reason, and 24 did with the earlier program.
With three or four members killed, three followers paused, or three disks emptied, it was given within about half a second, or at the first call after 3 s for the disks. `kedge cancel` also gave it with the leader and two others paused.
The test fails without the fix.

One member's word is enough. Beside a member that was cut off from its colleagues, 9 of 100 such calls still gave that reason, which is true of that member alone.
