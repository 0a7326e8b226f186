# LI5. A source declined payments as busy, though all its receipts were credited

## How it showed

**Found by** an independent review of 38db579.

Each member missed one member of the other shard, and the two leaders missed each other. Two minutes after all 100 receipts were credited,
payments were still declined as `destination_busy`.

## Cause

The destination pulled from a follower, and a follower dropped the pull's count and evidence. So the backlog that the source's leader saw
never fell.

## Fix

A follower passes a pull that has evidence on to its colleagues, and the leader takes the evidence, which speaks for itself.

## Cost

Four more messages of about a kilobyte for each such pull. Evidence comes only every 2 to 10 s, so while the leaders miss each other, a
channel that fills `limits.channel_receipts` in that time is still busy now and then.

## Tests

`a_source_whose_receipts_are_all_credited_does_not_decline_for_ever_over_a_lost_link`.

## Review

An independent review read the fix, and found no fault. The leader checks the evidence itself, and a colleague's pull is not passed on again.
