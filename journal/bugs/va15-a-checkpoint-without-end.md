# VA15. A checkpoint's source could take for ever

## How it showed

**Found by** an independent review of 38db579.

A colleague sent one byte of a checkpoint every 400 ms. After ten minutes the member still waited for it, and had asked nobody else.

## Cause

Each chunk, however small, renewed the member's patience, and the whole had no limit of time.

## Fix

A source gets 30 s for the whole checkpoint. If that runs out, the next gets twice as long, so an honest source gets enough in the end.
After a success the turn is twice what that fetch took, and at least 30 s. So what a liar has used up is not remembered.

## Cost

A checkpoint that takes over 30 s to come is begun more than once. The attempts that are given up take less than twice as long as the one that succeeds.

## Tests

`a_colleague_that_sends_its_checkpoint_without_end_is_given_up_on`. An honest source's turn runs out in
`a_zone_that_returns_under_load_catches_up_though_forty_checkpoints_are_made_meanwhile`.

## Review

An independent review read the fix, and found nothing. It ran honest sources whose turns ran out, for [LI2](li2-co13-the-log-outruns-a-fetch.md).
