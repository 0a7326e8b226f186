# ED3. A wrong clock at one `replace` made twins of later ones

## How it showed

**Found by** an independent review of 38db579.

A seat was replaced with the operator's clock a day ahead. Two copies of the operator's folder then each replaced it, and both gave out the
same generation. Both machines ran, and neither was fenced.

## Cause

A generation is the time, so that copies never agree on one. But if the last one was in the future, the command counted on from it by one.

## Fix

In that case it adds the time to the last generation, so two copies differ as they otherwise would.

## Cost

That seat's generations stay in the future for good, with room for some ten million more. Two copies whose clocks disagree can still give
the later machine the lower generation. Those are no twins: the earlier machine takes the seat if it ever starts, so never start one that
was abandoned.

## Review

An independent review read the fix in the command, and found nothing to mend. It ran no new case for it.

## Tests

- `two_copies_give_different_generations_though_the_last_is_in_the_future`
