# OP8, U8. An added shard silently lacked the object store or the key window

## How it showed

**Found by** independent tests of upgrades and of known losses.

A setting was given in each `node.toml`, as the manual allows. A shard that was added later had the default. It could not be rebuilt, or paid a key of eight days again under a window of thirty.

## Cause

New nodes get the topology's settings, and nothing compared committees.

## Fix

Each member's status has the three settings on which promises rest. `Safeguards` compares a shard with the rest for `prepare`, `admit`, a rebuild and `status`. The store's address is not compared, since machines may reach one store by different names. Nor is the retention, since a shard without one only keeps more.

The ledger's policy has since replaced those comparisons ([430](../decisions/430-the-policy-decides.md)).

## Tests

`the_key_window_and_the_first_dealt_number_are_the_ledgers_whatever_members_are_set_to`
