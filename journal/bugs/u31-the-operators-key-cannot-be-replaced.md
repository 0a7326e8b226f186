# U31. The operator's key cannot be replaced

## How it showed

**Found by** a reading of the threat model. The only remedy for a theft is a restore.

## Cause

The key is in the genesis, and is all that readers and verifiers trust. The authority's key is the same for TLS.

## Why it is not fixed

No amendment can end the thief's power over a reader who has only the genesis, and evidence is promised to need no more. In one history the operator replaces three main machines, and their new keys sign a block. In the other the operator has replaced its own key, and the thief signs the same three mandates and the same block. The evidence is the same.

Nor can the main shard tell whose replacement to take. The operator and the thief hold the same secret, and an existing genesis names no second one. Such an amendment would let the thief lock the operator out.

So a new key takes a new genesis, which is what a restore makes. An amendment could still protect running nodes if the operator came first. That was not built.

## Tests

`a_stolen_operators_key_forges_no_evidence_once_the_main_keys_are_replaced` is expected to fail.
