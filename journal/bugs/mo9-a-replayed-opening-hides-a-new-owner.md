# MO9. Opening a name whose account had another owner got 200

## How it showed

**Found by** an independent test of holds, exchanges and limits.

An account was opened and given away. The same opening then got 200, and not `name_taken`.

## Cause

Only an opening whose key was unused compared the owner.

## Fix

A replay compares it too.

## Cost

None.

## Tests

`test_a_name_that_was_given_away_does_not_open_again`
