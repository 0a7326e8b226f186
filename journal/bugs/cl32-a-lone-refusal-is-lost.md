# CL32. A checked read lost the refusal of the only member that answered

## How it showed

**Found by** an independent review of [CL27](cl27-one-member-denies.md).

One member refused a read for good, and the other four were down. At the timeout the caller was told only that a member was down.
An independent review of [CL27](cl27-one-member-denies.md) found it, and that fix had caused it.

## Cause

A refusal that nobody has confirmed counts as a member out of reach, and of those errors the last was reported.

## Fix

A read that ends with members out of reach names the last unconfirmed refusal, and says that no second member has confirmed it.

## Cost

None.

## Review

A second independent review read the fix, and took it out after the test had last been changed. The test failed.

## Tests

`a_refusal_that_nobody_is_there_to_confirm_is_still_named`
