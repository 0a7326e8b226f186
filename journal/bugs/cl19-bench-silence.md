# CL19. `kedge bench` hid the worst silence

## How it showed

**Found by** an independent review of 38db579.

A shard was down for a whole run, and its `longest_ack_gap_ms` was 0, the best of all.

## Cause

A gap was counted only from an earlier acknowledgement.

## Fix

The first gap is counted from the start of the run.

## Cost

A shard that is offered nothing at first shows that time as a gap, as it does later in a run.

## Tests

`a_shard_that_never_answers_has_the_longest_silence`

## Review

An independent review read the fix, and found nothing.
