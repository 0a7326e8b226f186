# K32. Retired main keys could fool a new machine

## How it showed

**Found by** an earlier review of security.

A node with an empty disk would take a roster that three retired main keys had certified, from any node that lied to it.

## Cause

It started from the genesis, in which those keys count.

## Fix

Once a main key is retired, each folder that the operator makes for a node has `roster.bin`. The node takes that in before it hears any peer.

## Cost

A folder that was made earlier lacks the file until it is copied there. A reader who has only the genesis can still be fooled: old evidence must stay valid, and it has nothing to tell the two apart by.

## Tests

`a_new_machine_knows_the_retired_main_keys_before_it_hears_from_any_node`

## What cannot be told

In one history, three main keys of the genesis sign a block while they hold their seats. In the other they have been retired, and a thief signs the same block with them. A reader who has only the genesis is given the same bytes, and must accept the first. A node with an empty disk and no `roster.bin` is such a reader until it hears an honest peer. `three_retired_main_keys_do_not_fool_a_reader_who_has_only_the_genesis` is expected to fail.
