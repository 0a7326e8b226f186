# RE23. One member could hide an added shard from an old cluster file

## How it showed

**Found by** an independent tester, by reading.

A shard was added, and all its members then died. A client with an older cluster file asked for every node's status, and the one member that it asked for the roster did not give it. The answer left out the dead shard.

## Cause

`Client::status` asked only the node that claimed the newest edition.

## Fix

If nodes still claim a later edition than the client has, it asks up to five more of them, at once.

## Cost

Up to five more requests, and two more seconds, when the first node fails. If all six fail, the list is still that of the older roster.

## Tests

`one_member_that_withholds_the_roster_hides_no_added_shard_from_an_old_cluster_file` failed without the fix.

## Review

An independent tester saw that test fail without the fix. With an old cluster file, `kedge status` still listed a dead added shard while the main shard had no majority and the first shard was down.
