# K29. A teller's revoked token worked until a restart

## How it showed

**Found by** the known issues, and an independent test then reproduced it.

A token paid 15 s after it was added to `revoked_tokens`. A renewed certificate waited for a restart too.

## Cause

The files were read only at the start.

## Fix

A teller reads them every second, and ends a revoked token's streams of events. A file that cannot be used changes nothing.

## Cost

Taking an id off the list still takes a restart.

## Tests

`test_a_revoked_token_is_turned_away_and_loses_its_stream_with_no_restart`. The certificate has no test.
