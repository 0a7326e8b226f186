# R1c. A teller remembered a name whose opening was lost

## How it showed

**Found by** a reading of [decision 330](../decisions/330-one-fact-for-every-loss.md).

While the payee's shard was down, and for 5 s after its rebuild, a payment to a name went to its lost number. It used up its key, and came back.

## Cause

A teller remembered any number that it had read, until the roster changed.

## Fix

It remembers a name only once the opening is final. It asks the shard about that in the background, for many names at once, with the new question `FinalAccounts`. Until then each call looks the name up.

## Cost

A payment to a name that was opened a moment ago needs the payee's shard. Members of 249b0461 do not know the question, so beside them a teller remembers only the names that it has opened itself.

## Tests

- `a_teller_remembers_no_name_whose_opening_can_be_lost`
