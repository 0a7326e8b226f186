# K63. Status checks timed out, and were not refused

## How it showed

**Found by** [a load run](../decisions/293-why-reads-were-late.md). A client checked over 3,000 payments a second by nonce on one shard. The checks waited, and then failed as if the shard were down.

## Cause

The client's own line for lookups had no limit.

## Fix

Once a line has stood for a second, the client knows its pace. It refuses a lookup as overloaded, with a time to retry, if that would wait for over three quarters of its timeout.

A burst within the first second is let in whole. If one of its lookups runs out of time behind the others, while the shard is still answering, it gets the same refusal. The load run was not repeated.

## Cost

Some lookups that would just have been in time are refused. The tail of such a burst is refused only at the end of its timeout.

## Tests

`lookups_past_a_shards_pace_are_refused_and_do_not_time_out` and `the_tail_of_a_burst_is_refused_and_only_a_silent_shard_is_called_silent`
