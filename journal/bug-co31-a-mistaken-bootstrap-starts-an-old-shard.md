# CO31. A main shard that is bootstrapped by mistake starts a shard whose disks are old

**This bug is open.**

## How it showed

In the simulator, all five main disks are lost, and the main shard is bootstrapped again while every shard is down. One shard then starts on five old
disks. It serves, and says that a final payment was never made, although another shard that is still down holds a newer anchor. An independent
review of [CO30](bug-co30-a-shard-restored-with-the-main-shard.md) found it.

## Cause

That fix exempts a main member that has just been bootstrapped: it answers shards before it has heard from them. So a false word about the main
shard also ends the wait of shards that were given no word. It takes a false `--never-started`, or [a folder that does not know of the first
start](bug-cl16-bootstrap-from-a-backup.md), as well as five old disks.

## What was tried

Without the exemption this case is mended. But a new ledger then starts a little later, which shifts every simulated run, and three tests fail:
`a_lost_answer_is_asked_for_again_and_the_source_is_not_blamed`, `one_slow_prover_is_not_taken_for_a_shortage_of_cpu` and
`no_credit_takes_over_three_seconds_when_a_zone_is_lost_with_only_some_leaders`. Why they fail was not found, so the exemption stays for now.
The fix is to understand those three and drop it, or to give that answer a message of its own, which only a shard that was itself bootstrapped takes.

## Cost

None, since nothing was changed. The runbook forbids both the false word and putting back old disks.

## Tests

`a_main_shard_that_is_bootstrapped_by_mistake_starts_no_shard_whose_disks_are_old` is expected to fail.
