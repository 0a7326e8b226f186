# ED18. `kedge admit` succeeds while an added shard has five empty disks

## How it showed

**Found by** an independent review of [ED1](ed1-admitted-and-never-started.md).

An independent review of [ED1](ed1-admitted-and-never-started.md) deleted the five data folders of an added shard. From the operator's folder that had seen the shard running,
`kedge admit` exited 0, and said only that every node is admitted already. It started nothing, which is right.

## Cause

`admit` waited only for the nodes that this very run had admitted, and looked only at the shards that its folder had not seen running.

## Fix

It ends as `kedge bootstrap` does: it waits until every added shard has a leader, and says so if one has five empty disks.

## Cost

It fails, after its timeout, while a shard that was added earlier is down. It has admitted the new nodes by then, and says that it has.

## Tests

`admit_does_not_succeed_while_an_added_shard_has_five_empty_disks`

## Review

An independent review read the fix, and what `admit` says on each way out, and found nothing false.
