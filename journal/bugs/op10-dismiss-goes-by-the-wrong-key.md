# OP10, LD5 and OP9. `kedge teller dismiss` left officers, or dismissed the wrong custodian

## How it showed

**Found by** two independent tests of the operator's commands.

A second run said "dismissed already" while seven rows kept their rights, or it dismissed the new custodian. With one shard down it dismissed nobody.

## Cause

It took the key from the first lane's present owner, and dismissed that lane first. A dismissed lane can be given away. It also read a whole row before it dismissed any.

## Fix

It takes the key only from a lane that is still an officer, and dismisses the rows from the last to the first. It passes over a silent shard after 3 s, and comes back to it. Officers after a dismissed row are named, and not dismissed. `kedge teller init` writes a missing token secret before it asks the ledger.

## Cost

After an interrupted run of an earlier build, the operator must run the command that the message gives.

## Tests

`a_dismissal_passes_a_stopped_shard_by_and_goes_on_whoever_owns_the_dismissed_lanes`
