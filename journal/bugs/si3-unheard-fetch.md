# SI3. A moved bucket stayed frozen behind a lost link

## How it showed

**Found by** the simulator's harsh storms, in an independent review of 38db579.

The destination's leader had the hand-over, and its messages stopped reaching the source. The bucket and its channel were frozen for a
minute, though its four colleagues reached everybody.

## Cause

Only an unanswered pull made a leader doubt its links to a source, and with the window full it sends none. Its requests for the accounts
timed out, but raised no doubt.

## Fix

A request for accounts that times out raises a doubt too. The lead then passes to a member with better links.

## Cost

A round of pings for each such timeout. A leader that has lost a link to one member of the source may now give up the lead during a move.

## Tests

`a_bucket_arrives_though_its_source_does_not_hear_the_leader_that_fetches_it`.

## Review

An independent review read the fix, and found no fault. The doubt only starts a round of pings. In a run with every link to the source cut for 15 s at a time, the lead stayed where it was.
