# UH1. A write from a bucket that has moved answers 5 s after its timeout (open)

## How it shows

**Found by** an independent test of the teller's promises.

The payer's shard goes silent while the call waits. With `timeout_ms` 1000, the answer comes after 6 s, as 504 `unknown` with no `transfer`.

## Cause

To give a transfer its id, the teller reads the roster under which its bucket arrived. That read has its own 5 s.

## What was tried

We ended that read with the call's time, or 250 ms after it began if that was later. The answer then came after 1.03 s. That caused [UO1](uo1-one-paused-member-after-a-move-gave-unknown.md), which was worse, so it was undone. A read that goes on in a task of its own has not been tried.

Only the time of the answer differs, so no test shows it.
