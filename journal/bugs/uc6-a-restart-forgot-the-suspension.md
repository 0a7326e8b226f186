# UC6, UC7, UE6. The last resort could leave its loss unnoted at level 4

## How it showed

**Found by** an independent test of the operator's tools.

A lost transfer's id went to a payment of 700, and a refund of the lost one took that from a stranger.

- UC6: `last-resort start` ran while the main shard was down, and the members restarted before it came back.
- UC7: the command was that of 249b0461.

## Cause

The forced start was lasting, but its [suspension](../decisions/330-one-fact-for-every-loss.md) was only in memory until the main shard had answered. And only the command saw to it that there was a suspension at all.

## Fix

The elected member logs the suspension at once, and the command exits 0 only when three members have it in their logs. A shard's node refuses `start` and `serve` unless it is suspended.

That check is at the node's door. The simulator's operator goes past it, and forces only starts that lose nothing.

That left the moment between the forced start and the entry. An independent test of the fix killed the members and the command there, and got a lost id again in 5 tries of 12 (UE6). So each member also writes the word to its disk, ahead of any later write to its log. A full disk can still refuse that file.

## Tests

- `test_a_restart_after_the_last_resort_gives_no_lost_id_to_another`
- `a_shard_is_not_started_by_force_unless_its_loss_will_be_noted`
- `a_suspension_outlasts_a_restart_before_it_is_logged`
