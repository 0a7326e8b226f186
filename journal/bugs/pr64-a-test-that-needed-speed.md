# PR64. A test of the front door failed on a starved machine

## How it showed

**Found by** the project's own tests, at a load average of about 100 on 32 cores.

A call of `one_connection_can_be_kept_full_of_payments_for_one_shard_that_serves` was refused as one of too many. With twelve copies of the test on one busy core, nine failed. Alone, it passed three times of three.

## Cause

The test was wrong. It keeps 1,024 payments waiting at a follower's door, and demanded that none be refused however slow the leader is. Two documented rules say otherwise.
The leader [refuses all of a token's orders](../../docs/reference/limits.md) once more than 512 wait and they have waited a second. The door sends them again, but
[gives up after 3 s](../../docs/integrating/api.md) a payment that has only ever been refused, or that it could not send. The caller is then told so, truly, and may try again.

## Fix

The test keeps its load. Once 3 s have passed, it allows an error that had no effect and asks for a retry, and no other.
That alone would be less strict, so a second test fills a connection a few calls at a time, for longer than the 5 s after which a shard counts as silent. It allows no refusal and no early answer.
A unit test checks that a call which is served ends a silence, and that one which gives up does not.

## Cost

The second test takes at least 7 s, most of it asleep.

## Tests

- `one_connection_can_be_kept_full_of_payments_for_one_shard_that_serves`
- `a_shard_may_keep_the_whole_of_a_connection_for_as_long_as_it_serves`
- `a_shard_is_silent_only_until_it_serves_a_call`

## Review

An independent review found that the first account of the cause was false. It blamed the 5 s of silence, and allowed only that refusal. Each line here is twelve copies on one core of a busy machine.

| Test | Door | Failed |
|---|---|---|
| Old | As it is. Every leader shed its queue, and no door refused a call for its shard's share. | 12 |
| Old | It never refuses a call for silence. | 11 |
| Old | Its patience is the call's whole timeout. | 0 |
| Old | The gateway and client of 849d732b. | 9 |
| The first replacement | As it is. The errors were "no member of shard 0 answered in time". | 3 |
| Each of the first two under Tests | As it is. | 0 |

The first replacement also missed a planted bug that the old test caught, so the review wrote the second test. These bugs were planted:

| Bug | Old test | First test | Second test |
|---|---|---|---|
| A connection's surplus is refused with no silence | fails | fails | fails |
| It is refused after 50 ms of silence | fails | fails | fails |
| A connection's places count as a shared limit | fails | fails | fails |
| Serving a call does not end a silence | fails, in a run of over 5 s | passes | fails |
| No payment ever counts as served | passed | passes | fails |

The second test still needs each 33 calls to reach the leader within 3 s, and to end within its calls' 60 s. Starved as above, it took 27 s.

The author of the first replacement then read the review's two tests against the old one, and found them together as strict.
