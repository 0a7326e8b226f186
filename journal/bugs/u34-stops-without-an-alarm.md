# U34, K46, K76 to K80, U41. Stops that raised no alarm

## How it showed

**Found by** a reading of each known stop against the alarms, and by an independent test of the core ([TT2](tt2-a-deaf-machine-lost-its-excuse.md)).

A committee with no leader showed that only in its status. A member that could not be dialled, and had not restarted, called itself healthy. Refused proofs and certificates were only logged.

## Cause

Only a leader noticed that nothing was committed. The alarm for a stuck bucket began with its anchored hand-over, which a shard with no reserve never pulls.

## Fix

| Stop | Alarm |
|---|---|
| U34, K46, a member that hears nobody | After 30 s with no leader, or waiting for another committee, each member says what it waits for. |
| K76 | The leader says that it reaches too few colleagues with room. |
| K77, K78 | A shard with no reserve names a bucket that has been offered for 30 s. |
| K79, K80 | A node names a peer whose long proof or certificate it has refused twice in a minute. |
| U41 | Main members say when four fifths of the roster are used. |

The stops themselves remain.

## Cost

A thief with an expired certificate can raise an alarm. That of a long proof outlasts its cause by a minute.

## Tests

`testing/sim/src/scenarios/alarms.rs`, `a_long_proof_that_is_passed_over_twice_raises_an_alarm`, `a_clock_that_turns_its_peers_away_raises_an_alarm` and `a_roster_raises_an_alarm_before_it_is_full`.
