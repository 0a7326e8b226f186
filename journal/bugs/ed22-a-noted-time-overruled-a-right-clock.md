# ED22. A time that a wrong clock had noted overruled the clock once it was right

## How it showed

**Found by** an independent review of [LI12](li12-expired-nodes-accept-each-other.md).

An independent review of [LI12](li12-expired-nodes-accept-each-other.md) gave a node a certificate from a time when all clocks were three years ahead, as a wrong time server and `kedge renew` would.
Once the clocks were set, it turned away every colleague whose certificate ended before the time that it had noted. A restart did not help.

## Cause

The true time was before its certificate's issue, so the node did not believe its clock, and never replaced the note.

## Fix

The note never takes a node past its own clock, unless that reads before 2000.

## Cost

A clock that falls back by years, but not to before 2000, again accepts what was valid then, until it has heard two colleagues. The node cannot tell that from a clock that has been set right.

## Tests

- `a_clock_that_has_been_set_right_is_not_overruled_by_the_time_that_it_noted_before`

## Review

An independent review read each case of a clock that is not believed. One that is past the certificate's end, or before 2000, is bound by the note as before, so only the case under Cost changed.
The node sees the same note, certificate and clock in that case as in this bug, and two thieves can vote as two colleagues would. It found nothing to mend but a comment.
