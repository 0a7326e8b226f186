# RE20. A move back to the roster's address told nobody

## How it showed

**Found by** an independent tester, on real processes.

A member had an address in the roster. It was moved with `kedge relocate --files-only`, and its `peers.toml` was copied to the others. `kedge relocate` to the first address then exited 0 and made no amendment.
Its peers went on dialling the other address, and it never joined. Nothing was lost.

## Cause

The command skipped the amendment if the roster had that address. But a node goes by its `peers.toml` for every amendment up to that file's edition.

## Fix

It always amends, and so does `kedge replace --address`. To amend only if the folder's topology has another address would not do: an old copy of the folder cannot know what the files say.

## Cost

A command that is run again uses one more of a ledger's 8,192 amendments.

## Tests

`a_node_that_was_moved_by_files_is_found_again_at_the_address_that_the_roster_had` failed without the fix.

## Review

An independent tester reran the first case, relocated each running node to its own address twice under load, and repeated a move while the only shard was down. All held.
