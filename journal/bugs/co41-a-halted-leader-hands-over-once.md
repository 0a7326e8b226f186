# CO41. A leader that alone had halted tried only once to hand over

## How it showed

**Found by** an independent review.

A leader halted, and its request that a follower take over was lost. It kept the lead and served nobody, though its four colleagues were sound.
An independent review found this by reading, and a test confirmed it.

## Cause

The hand-over was begun at the moment of the halt, and never again.

## Fix

A halted leader tries again at each heartbeat at which no hand-over is under way, if a follower in step has not halted. It stops trying once two colleagues have halted too.
The committee's log is then the likely fault, and a member that has not halted may only be out of reach of those that know better.

## Cost

None.

## Tests

`a_leader_that_alone_is_halted_hands_over_again_when_the_first_try_is_lost`

## Review

An independent review read this, and found nothing.
