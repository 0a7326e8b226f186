# SI13. A test judged a verifier's share by too few proofs

## How it showed

`a_verifier_that_lags_its_partners_is_passed_over_until_it_has_mended` failed with 1 of 16 sets of dice. The mended verifier gave 15 of 94 verdicts, and the test wants 16%.

## Cause

The fault was the test's. Every prover had stopped passing that verifier over about 40 s earlier. Who is asked depends on the block and its gatherer, so in 47 proofs an even share of
20% can come to 15 by chance.

## Fix

The test measures from 30 s after the mending, not 60, and for 70 s, not 10. The bound is the same. So it now fails if the verifier is passed over for some 45 s, where it used to allow 62.

## Cost

None.

## Tests

The same test. With 12 sets of dice in both modes, the share was 19.4 to 22.1%.
