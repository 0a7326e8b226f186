# ST82. A member gave up a lost first file that one colleague still had

**Fixed,** in two steps.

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

## The second fix

A colleague that was away for over 10 s was not asked again. The member now goes on asking until all four lack the blocks, and only its health does not wait for them. See [journal 104](../decisions/104-signed-retention.md).

## Tests

- `a_lost_first_file_is_fetched_from_the_one_colleague_that_has_not_pruned_it`
- `a_lost_first_file_is_fetched_from_a_colleague_that_was_down_for_long`

The tester's case was run again twice, and both members fetched the file.

## Review

An independent tester ran the case again on real processes. With the colleague down for 4 s, both members fetched the file. With 14 s, each gave it up in its turn, and all five were healthy with those blocks on no disk.
The first test fails without the fix.
