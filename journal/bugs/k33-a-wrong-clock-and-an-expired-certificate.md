# K33. A node with a wrong clock accepts an expired certificate

## How it showed

**Found by** an earlier review, as what was left of LI12.

## Cause

Only time ends a certificate, and the node has no other source of the time than the ones that are wrong.

## Why it is not fixed

Each case has a twin in which the node sees the same and must accept.

| The node sees | It must accept if | It should refuse if |
|---|---|---|
| Its clock within its certificate's life, and its colleagues' later | Theirs are ahead. A sound node is promised to take nobody's word for the time. | Its own is behind. |
| Its clock at 1970, no noted time, and no colleague | All clocks were reset a day after the certificates were issued. | That happened after the peer's had expired. |
| Its certificate expired by its clock, and two colleagues that say it is earlier | Its clock is years ahead. | The two are thieves. |

A renewal could retire earlier certificates through the roster. That would not tell these twins apart, since none has a renewal that the node has heard of. It was not built. `kedge replace` already ends a stolen certificate with no clock.

## Tests

The three expected failures in `crates/node/src/links/tests/certificates.rs`. Their twins are `what_wrong_clocks_once_said_does_not_make_a_sound_node_turn_a_peer_away`, `a_clock_at_1970_turns_no_peer_away_and_is_named_in_an_alarm` and `a_clock_that_is_years_out_goes_by_two_colleagues_and_turns_only_the_expired_away`.
