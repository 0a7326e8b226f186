# ST82. A member gave up a lost first file that one colleague still had

**Narrowed.** It is still open if the colleague is away for over 10 s.

## How it showed

**Found by** an independent tester, on real processes.

Three members had a retention, and two kept everything. One of the two lost its first archive file, and the other was down for 4 s as it started. It gave those blocks up, reported healthy,
and never fetched them. When the same then befell the other, no member had them. That happened in both runs. With no member down, the file was fetched in both.
In the simulator no member need be down, if upkeep comes between the third answer and the fourth.

## Cause

A member stopped waiting for its first records as soon as three colleagues had said that they had pruned them.

## Fix

It gives them up at once only if all four colleagues lack them. Otherwise it goes on asking for 10 s.

## Cost

While one colleague is silent, a replacement in a committee that has pruned is healthy up to 10 s later. That is from the code, and was not measured. No message or format has changed.

## What is left

It does not wait for ever, since a replacement must become healthy without what three colleagues have pruned (D48), even while the fourth is dead or lies.
So a colleague that is away for longer is not asked again. Blocks that three retentions have passed are not promised three copies, and the runbook now says what follows from that.
No fix of that was built. One would go on asking for blocks that were given up, and take them back.

## Tests

- `a_lost_first_file_is_fetched_from_the_one_colleague_that_has_not_pruned_it`
- `a_lost_first_file_is_fetched_from_a_colleague_that_was_down_for_long` is expected to fail.

The tester's case was run again twice, and both members fetched the file.

## Review

An independent tester ran the case again on real processes. With the colleague down for 4 s, both members fetched the file. With 14 s, each gave it up in its turn, and all five were healthy with those blocks on no disk.
The first test fails without the fix.
