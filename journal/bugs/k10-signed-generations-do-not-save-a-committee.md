# K10. A lying leader can stop its committee (tried and failed)

## How it showed

**Found by** an independent review, as [CO23](va3-co23-a-false-seating.md).

A leader gives each follower another seating, and is switched off. Nobody leads again.

## Cause

A follower takes its leader's word for a seating.

## Fix

None. [K49](k49-a-seat-that-could-not-be-fenced.md) refuses generations of unknown editions. The rest of the proposed rule was built: refuse every new generation that no amendment made. The old expected failure then passed. But the same liar stopped the committee just as well with true generations, by telling each follower that its own seat was only called. A follower gets such an entry honestly whenever it catches up after being excused.

The rule would also have kept a member from reading a log with a replacement from before level 3. It was taken out. The loss is shown in CO23 to have no cure.

## Tests

Expected to fail: `a_false_seating_that_differs_for_each_follower_does_not_end_the_committee`, `false_duties_that_differ_for_each_follower_do_not_end_the_committee`.
