# SI13. A test judged a verifier's share by too few proofs

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_verifier_that_lags_its_partners_is_passed_over_until_it_has_mended` failed with 1 of 16 sets of dice. The mended verifier gave 15 of 94 verdicts, and the test wants 16%.

## Cause

Every prover had stopped passing that verifier over about 40 s earlier. Who was asked depended on the block and its gatherer, so in 47 proofs an even share of
20% could come to 15 by chance.

## Fix

The verifiers of a block that is on time now depend on the block alone, so any five blocks in a row ask each of five verifiers twice (`Hearing::rota`).
Those of a late block still depend on its prover too, so that a second attempt begins with others.

The test is as it was. A second one measures from 30 s after the mending, not 60, and for 70 s, not 10, with the same bound. So it fails if the verifier is passed over for some 45 s, where the first allows 62.

## Cost

None.

## Tests

`a_verifier_that_has_mended_has_its_share_again_within_a_minute`. With 12 sets of dice in both modes, the share was 19.4 to 22.1%.
`every_five_blocks_ask_each_verifier_twice` fails without the fix, which came after the reviews below. With it, the original passed with 12 other sets of dice.

## Review

The second test first replaced the old one, but its long average would miss a short relapse. An independent review restored the old one, which passed with 12 sets of dice and can still fail by chance.
Both fail if a laggard is passed over for 200 s more.

A second review found the restored test the same as the original, word for word.

A third saw the new test fail without the fix. The rota still holds every verifier, and a block still needs two of them, so only the order has changed.
With six or eight verifiers it makes fixed pairs, so the review slowed both of a pair, for six pairs. They were passed over all the same, and gave 3 to 8% of the verdicts.
