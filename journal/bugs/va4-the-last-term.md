# VA4. One message with a huge term ended a committee

## How it showed

**Found by** an independent review of 38db579.

A follower sent one heartbeat of term 2^62 - 1, and was switched off. The term spread to all five disks. No election could follow it, and no command lowers a term.

## Cause

Any term below 2^62 was believed, from Raft's messages, a barrier or an answer to a roll call. The next election needed 2^62, which all count as nonsense.

## Fix

A message whose term is too far ahead is dropped, and the reach then grows at the next heartbeat ([rule 11](../../docs/internals/rejoining.md#the-rules)). The step was 2^20 at first.
Since [CO42](co42-one-term-used-twice.md) there are 2^34 elections, of which the first 2^24 are always in reach, and the step is two.
A fixed bound would not do, because an empty disk knows no term, and must still get to the true one.

## Cost

None without a liar. After a liar has driven the term up for an hour, a member with an empty or old disk, or one that was away, takes about as long to join.

## Tests

- `a_heartbeat_of_the_last_term_does_not_end_the_committee`, `a_barrier_of_the_last_term_does_not_end_the_committee`
- `an_empty_disk_reaches_a_term_that_a_liar_has_driven_up`

## Review

An independent review read every message that can raise a term, and each passes through the reach. A false position in a barrier lasts only until the next floor.
