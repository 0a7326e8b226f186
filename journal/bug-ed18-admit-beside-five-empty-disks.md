# ED18. `kedge admit` succeeds while an added shard has five empty disks

**This bug is open.**

## How it showed

An independent review of [ED1](bug-ed1-admitted-and-never-started.md) deleted the five data folders of an added shard. From the operator's folder that had seen the shard running,
`kedge admit` exited 0, and said only that every node is admitted already. It started nothing, which is right.

## Cause

It has not been traced. `admit` seems to look only at the shards that its folder has not seen running.

## What was tried

Nothing yet. `kedge status`, `kedge bootstrap` and the members' alarm do report the empty disks.

## Tests

`admit_does_not_succeed_while_an_added_shard_has_five_empty_disks` is expected to fail.
