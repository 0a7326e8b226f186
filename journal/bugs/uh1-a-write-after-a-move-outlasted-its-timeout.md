# UH1. A write from a bucket that had moved answered 5 s after its timeout

## How it showed

**Found by** an independent test of the teller's promises.

The payer's shard went silent while the call waited. With `timeout_ms` 1000, the answer came after 6 s.

## Cause

To give a transfer its id, the teller reads the roster under which its bucket arrived. That read had its own 5 s, as did those for a currency's code and for a refunded leg's id.

## Fix

All three end with the call's time, or 250 ms after they begin if that is later.

## Cost

The answer is still 504 `unknown` with no `transfer`, since an id that went by an old roster could name another payment. A slow shard now leads to that sooner.

## Tests

Only the time of the answer differs, so no test shows it. The finder's script was run before and after.
