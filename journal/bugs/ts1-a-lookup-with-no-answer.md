# TS1. A lookup of keys waited over 15 s for its turn

## How it showed

**Found by** `kedge-lab sim --mixed --seeds 135`, on c325b3cd. One lookup of keys got no answer in 15 s, while its member answered a hundred others a second. It has not been shown on real processes. Seeds 54 and 168 showed K92, which is another bug.

## Cause

Four members of a shard refused everything, so the tellers kept asking for a majority's word. The fifth got 350 lookups a second, and its disk did 130. Its queue was bounded at 16,384 lookups, and not in time, so it served callers who had long gone while new ones waited behind them.

The first guess, that the lookup had waited behind history queries, was wrong.

## Fix

A lane is given 64 lookups at a time. One that has not had its turn within 2 s is refused as overloaded, as history queries already were.

## Cost

A member whose disk stalls for over 2 s refuses the lookups beyond those 64, and tellers ask again.

## Tests

- `lookups_that_a_slow_disk_cannot_reach_in_time_are_turned_away`
- `every_lookup_of_keys_is_answered_in_a_mixed_storm`, which is seed 135
