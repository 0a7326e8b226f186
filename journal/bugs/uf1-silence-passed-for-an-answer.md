# UF1, UF3. Two new guards took silence for a good answer

## How it showed

**Found by** an independent test of the fixes of UC1 and U39.

UF1: `kedge upgrade --without` switched during an outage of the store, because the whole shard was down. Later final payments were then lost with its disks.

UF3: a node that waited for peers of the first release migrated its folder when the network dropped for 3 s.

## Cause

A shard with no member to ask counted as stored, and a peer that did not answer as stopped.

## Fix

Such a shard counts as having stored nothing. A peer that was old stays so until it refuses a connection, or answers with a later version.

## Cost

A ledger with a store cannot switch while a whole shard is down. A waiting node whose old peer's machine is switched off must be restarted.

## Tests

- `test_the_level_does_not_rise_while_the_store_lacks_a_final_block`
- `test_a_node_migrates_only_once_its_peers_of_the_first_release_have_stopped`
