# ST40. A liar's late answer costs an honest colleague its turn

## How it showed

An independent review of [ST26](bug-st26-a-short-hole-filled-falsely.md)'s fix had a main member refill ten records from two liars and two honest colleagues, with the default settings.
One liar held its answer back for just over a second. The member kept the liars' records, and refused cuts that it had given before. No cut was false.

## Cause

A second answer from one colleague was taken to show that all the others had been asked. But the turn passes on from whoever answered, so a late answer sets it back.
The first honest colleague was asked twice before the second was asked at all, and the liars were the only pair.

## Fix

The member notes who has had a turn since the first offer: who has answered, or was waited for in vain. It chooses only when all four have.
A late answer sets the turn back once for each request, so liars cannot keep a round from ending.

## Cost

None.

## Tests

- `two_liars_cannot_cost_an_honest_colleague_its_turn_by_answering_late`

## Review

The review that found it wrote the fix, and saw the test fail without it.
