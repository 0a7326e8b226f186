# ED2. One wrong clock kept a whole committee down

## How it showed

After a power cut, one machine's clock read 1970, or three years ahead. Its committee needed all five, and stayed without a leader. The status blamed the network or the certificate.

## Cause

Each node judged its peers' certificates by its own clock, so that one turned them all away.

## Fix

Each hello carries its speaker's clock. A node goes by its own unless most of the clocks that it has heard outvote it: its colleagues', or for a verifier the main shard's.
That takes two of them if its own certificate is invalid by its clock, and three otherwise. TLS lets in every certificate that was valid when the node's own was issued,
and the link judges expiry once the hellos are in. The calls that its front door forwards go by the same time, and so does its choice to give up the lead.
The alarms name the clock, and the systemd unit starts after `time-sync.target`.

The first fix went by when the node's own certificate was issued, and so caused [LI12](bug-li12-expired-nodes-accept-each-other.md). The ledger's committed time
is no better. It is one leader's clock, a verifier has none, and a floor cannot show that a clock is ahead.

**Some of this is open, and cannot be mended.** An expired certificate may be a thief's, who tells whatever time suits him. So these look the same from inside:

| A node that should link | A node that must not |
|---|---|
| most running clocks of its committee are past the certificates' end | the certificates have truly expired |
| its clock is past only its peers' certificates, and two colleagues run | its clock is right, and two thieves have its colleagues' expired certificates |

Both refuse, and their logs say why. Links that stand are not cut.

## Cost

The hello is 8 bytes longer. A committee whose clocks are mostly years ahead makes no new links, as at 38db579, though it did under the first fix.
Three expired certificates of one committee can outvote a sound member that has not yet heard from their successors since it started.

## Tests

- `a_clock_at_1970_turns_no_peer_away_and_is_named_in_an_alarm`
- `a_clock_that_is_years_out_goes_by_two_colleagues_and_turns_only_the_expired_away`
- `a_clock_that_is_past_only_its_peers_certificates_turns_no_peer_away`
- `a_verifier_whose_clock_is_years_ahead_goes_by_the_main_shard_alone`
- `what_wrong_clocks_once_said_does_not_make_a_sound_node_turn_a_peer_away`
- `a_front_door_whose_clock_is_years_ahead_forwards_calls`, with real processes
- `a_clock_that_is_past_only_its_peers_certificates_goes_by_two_colleagues` is expected to fail. `two_thieves_do_not_outvote_a_sound_clock` is the same story, and wants the opposite.

## Review

An independent review of the first fix confirmed that two expired nodes accept each other, and lists that as [LI12](bug-li12-expired-nodes-accept-each-other.md).
