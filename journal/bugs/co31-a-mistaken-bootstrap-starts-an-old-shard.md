# CO31. A main shard that is bootstrapped by mistake starts a shard whose disks are old

## How it showed

**Found by** an independent review of [CO30](co30-a-shard-restored-with-the-main-shard.md).

In the simulator, all five main disks are lost, and the main shard is bootstrapped again while every shard is down. One shard then starts on five old
disks. It serves, and says that a final payment was never made, although another shard that is still down holds a newer anchor. An independent
review of [CO30](co30-a-shard-restored-with-the-main-shard.md) found it.

## Cause

That fix exempted a main member that had just been bootstrapped: it answered shards before it had heard from them. So a false word about the main
shard also ended the wait of shards that were given no word. It takes a false `--never-started`, or [a folder that does not know of the first
start](cl16-bootstrap-from-a-backup.md), as well as five old disks.

## Fix

That answer is now a message of its own, `FromNew`. It ends the wait only of a shard member that has just been bootstrapped too. Any other waits
until the main shard has heard from every shard, and one of those shows it the anchor that it lacks, if any holds one.

Dropping the exemption also mends the case. But a new ledger then starts later, and cannot start at all while one of its shards is down.

## Cost

One more message. A shard that restarts as a whole before a new main shard has heard from every shard waits for that.

## Tests

`a_main_shard_that_is_bootstrapped_by_mistake_starts_no_shard_whose_disks_are_old`

## Review

An independent review ran 36 first starts with power cuts in the simulator, and none stalled. It found that an old shard still denies a final payment if,
besides the false word, no shard's disks hold any anchor. No node then knows better, so that belongs to [what is left of CL16](cl16-bootstrap-from-a-backup.md).
`a_false_bootstrap_is_noticed_though_no_shard_has_kept_an_anchor` is expected to fail, where the payment is denied.
