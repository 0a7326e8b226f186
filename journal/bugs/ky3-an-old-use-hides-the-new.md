# KY3. An old use of a key hid the new one after its bucket moved back

## How it showed

**Found by** an independent test of keys and tellers.

A key was declined, and paid on another shard after its window. Once the bucket was back, it read as declined.

## Cause

A row from an earlier stay ended the search, so the home in between was never asked.

## Fix

A row from before the adoption does not answer for the present stay. It is reached through the chain of homes.

## Cost

A used key of a moved bucket also reads the adoptions. A resend from an earlier stay needs the homes in between to be up.

## Tests

`a_use_from_an_earlier_stay_does_not_hide_the_homes_in_between`
