# OP10, LD5 and OP9. `kedge teller dismiss` left officers, or dismissed the wrong custodian

## How it showed

**Found by** two independent tests of the operator's commands.

A second run said "dismissed already" while seven rows kept their rights, or it dismissed the new custodian. With one shard down it dismissed nobody.

## Cause

It took the key from the first lane's present owner, and dismissed that lane first. A dismissed lane can be given away. It also read a whole row before it dismissed any.

## Fix

It takes the key only from a lane that is still an officer, and dismisses the rows from the last to the first. It passes over a silent shard after 3 s, and comes back to it. Officers after a dismissed row are named, and not dismissed. `kedge teller init` writes a missing token secret before it asks the ledger.

An independent test of that fix found two gaps. A dismissed lane's new owner could still vouch for the next officer (TJ6), so the named lane must now be an officer itself. A shard that refused writes stopped all (TJ5), so each shard is now written by itself. Neither gap has a test of its own.

## Cost

Once the named lane is dismissed, the operator must go on with the command that the message gives.

## Tests

`a_dismissal_passes_a_stopped_shard_by_and_goes_on_whoever_owns_the_dismissed_lanes`, and those of `crates/cli/tests/cli/dismissals.rs`
