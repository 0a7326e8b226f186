# R1. After `last-resort start`, a name paid another customer

## How it showed

**Found by** a reading of the code, and reproduced by an independent test of losses.

The start lost Alice's opening, and Bob got her number. A payment to `@alice` then credited him. Lost ids named other transfers and holds, and a waiting call was told that its lost payment was final.

## Cause

Every guard went by a sign that only a rebuild left.

## Fix

Both commands now make the same amendment, and the shard serves nobody until it has logged that. See [decision 330](../decisions/330-one-fact-for-every-loss.md).

## Cost

It takes level 4 and the operator's key. A shard that is started while the main shard is down serves only once that is back.

## Tests

- `nothing_that_the_last_resort_has_lost_is_called_final_or_lends_its_id_to_another`
