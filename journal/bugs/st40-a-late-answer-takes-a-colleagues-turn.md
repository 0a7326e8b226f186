# ST40. A liar's late answer costs an honest colleague its turn

## How it showed

**Found by** an independent review of [ST26](st26-a-short-hole-filled-falsely.md).

An independent review of [ST26](st26-a-short-hole-filled-falsely.md)'s fix had a main member refill ten records from two liars and two honest colleagues, with the default settings.
One liar held its answer back for just over a second. The member kept the liars' records, and refused cuts that it had given before. No cut was false.

## Cause

A second answer from one colleague was taken to show that all the others had been asked. But the turn passes on from whoever answered, so a late answer sets it back.
The first honest colleague was asked twice before the second was asked at all, and the liars were the only pair.

## Fix

The member notes who has had a turn since the first offer: who has answered, or was waited for in vain. It chooses only when all four have.
A late answer sets the turn back once for each request, so liars cannot keep a round from ending.

## Cost

None while each colleague answers within a second or not at all. If some answer later, a round can be longer: by up to 8 s, to 15 s at most, with answers up to 5 s late on a test's clock.

## Tests

- `two_liars_cannot_cost_an_honest_colleague_its_turn_by_answering_late`
- `a_round_of_offers_ends_soon_and_has_each_prompt_one_whoever_is_mute_or_late`

## Review

The review that found it wrote the fix, and saw the test fail without it.

A second independent review looked for a refill that never ends, and found none. It added the second test, which tries 2,385 mixes of colleagues that are mute, lack the record, or answer
after 50 ms to 5 s. Every round ended, with the offer of each that answered within its second. Against the old rule, 750 rounds were shorter, 1,409 the same and 226 longer, so it corrected the cost.
By reading, a shard's refill is unchanged: it never notes an offer.
