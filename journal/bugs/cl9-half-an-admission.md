# CL9. An `admit` that stopped half way blocked every backup

## How it showed

**Found by** an independent review of 38db579.

Two committees were prepared, and only one ran. `kedge admit` admitted that one, and failed on the other. The first was then in every cut and never started, so `kedge backup` failed.

## Cause

New committees were started only after all the admissions.

## Fix

Each is started straight after its amendment.

## Cost

Admitting several committees starts them one after another.

## Tests

`an_admission_that_stops_half_way_leaves_no_shard_unstarted`

## Review

An independent review read the fix, and found nothing.
