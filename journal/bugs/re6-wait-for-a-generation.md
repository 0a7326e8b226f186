# RE6. The old machine could satisfy the wait for its replacement

## How it showed

**Found by** an independent review of 38db579.

`kedge replace --fence` said that the old machine is fenced once `kedge wait NODE` returns. The old machine woke at the same address, and `wait` said `ready`. It was still a full member.

## Cause

`kedge wait` never looked at the generation.

## Fix

`replace` names `kedge wait NODE --generation G`. That waits for one status which is both healthy and of that generation or a later one.

## Cost

One new flag.

## Tests

`the_old_machine_is_fenced_once_the_wait_that_replace_names_has_returned`

## Review

An independent review read the fix and ran its tests again. It found nothing.
