# 206. Rehearsing the full-size run

## The question for many machines

The full-size run can be afforded once, so its machines must be sized beforehand. One machine cannot tell what a member does on two cores of its own, with 16 million
accounts, real links with round trips of 20, 60 and 70 ms, and payments that come one at a time through two dozen tellers. **Do two cores a member carry 4,700 and 9,400
such payments a second a shard, with their reads, and how many cores do tellers and generators need?** Four shards are the fewest at which most payments cross shards.

## What the script needed

- An audit reads eight shards at a time on one machine, at about 19 s a shard. That is minutes after each run. `kedge bench-census` splits the reading over the fronts.
- A keyed run could not be checked by fingerprint, since batches take lanes' nonces. Officers' nonces are now left out.
- No command gave a teller the key of custodial trial accounts. `kedge init` now writes it.
