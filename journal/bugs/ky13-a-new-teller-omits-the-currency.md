# KY13. A teller that had just started left `currency` out

## How it showed

**Found by** following up a lead from the tests of tellers.

With the main shard paused, a new teller showed an account in dollars with no `currency`.

## Cause

The first currency may have no code, so an answer in it waited for no roster. A teller that had read none took it to have no code.

## Fix

A teller asks every shard for its roster as it starts. Answers wait for the first one, in `Caller::known_with`, so none needs the main shard.

## Cost

The first answers wait for up to two round trips. If no node gives a roster in the call's time, an outcome is still given, without the code.

## Tests

`a_teller_that_has_just_started_shows_the_first_currencys_code`
