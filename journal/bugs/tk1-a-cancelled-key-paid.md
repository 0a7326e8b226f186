# TK1, TL1. A key that was answered as cancelled then paid

## How it showed

**Found by** two independent tests, of the core and of clients.

A teller answered 200 `cancelled` for a key of an account with another owner. That owner then paid with the key, and so did the same teller after a change of owner.

## Cause

Since [R8](r8-officers-use-up-keys.md), a teller can cancel only its custodian's twin of such a key. It gave the twin's outcome as the key's own.

## Fix

It still cancels the twin, and answers 403 `not_owner`. The detail says what is called off, and that the owner can still pay.

An independent test (TU2) found the twin's `cancelled` still inside a 504, if the call's time ended before finality. That is now a bare 504 `unknown`. Its test is `a_cancellation_that_times_out_does_not_show_a_strangers_key_as_cancelled`.

Another (TT4) found that the change which was called off got 409 `key_cancelled`. One function now words the twin's outcome for both calls. And at level 3 the cancellation of a stranger's used key was a plain read, which neither waited nor said `replayed` (TT5).

## Cost

That refusal has an effect, since it calls a change off. 249b0461 cancelled the key itself.

## Tests

`a_teller_calls_off_its_freeze_of_a_stranger_and_leaves_the_strangers_key_free`, which had asserted the false answer.

The outside check of the market had counted that false `cancelled` as the key's outcome. It now lets a key end with none only if both its payment and its cancellation got `not_owner`, and no debit or event has it.
