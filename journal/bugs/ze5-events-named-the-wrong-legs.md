# ZE5, ZK3, SU4, OU4, SU8, ZR1, SU13, SU16. Events and answers misread an entry

## How it showed

**Found by** a review of the code, and four testers.

A fee had `hold`, or a capture had none. A decline named leg 0 and no payer. `hold.released` lacked its entry's metadata. A middle leg's currency was `?`.

## Cause

A request had one cause, with one hold that was guessed from amounts. Declines knew only fixed payments. The guard against a stranger's words in a release went by the key's account. Answers waited only for the first and last currencies.

## Fix

[Each record has its own cause](../decisions/815-one-account-of-each-leg.md), with its step and hold. The member leaves out metadata only for a stranger's `Release` step. An answer waits for every currency.

## Cost

A declined entry's event has `step` in place of `leg`. A new teller that reads from released members does not drop a stranger's metadata, so nodes are upgraded first.

## Tests

`test_events_have_the_models_legs_steps_and_holds`

`test_answers_resends_and_reads_have_the_models_legs`
