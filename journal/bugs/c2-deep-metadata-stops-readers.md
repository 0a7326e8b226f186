# C2. One payer's metadata could stop the readers of events

## How it showed

**Found by** an independent reading of the code against its libraries.

Metadata could be nested 126 levels deep, and common parsers refuse more than 64 or 100.

## Cause

Nothing limited the depth.

## Fix

Metadata of over 32 levels is shown as a string. That is done on the way out, since payers who sign for themselves pass no teller.

## Cost

Such metadata reads back in another form.

## Tests

`metadata_that_is_too_deep_for_other_parsers_is_shown_as_text`
