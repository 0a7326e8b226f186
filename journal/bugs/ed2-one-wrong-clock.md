# ED2. One wrong clock kept a whole committee down

## How it showed

**Found by** an independent review of 38db579.

After a power cut, one machine's clock read 1970, or three years ahead. Its committee needed all five, and stayed without a leader. The status blamed the network or the certificate.

## Cause

Each node judged its peers' certificates by its own clock, so that one turned them all away.

## Fix

Each hello carries its speaker's clock. A node goes by its own if its own certificate is valid by that. Otherwise, once it has heard two of its colleagues,
or a verifier two main members, it goes by the median. TLS lets in every certificate that was valid when the node's own was issued,
and the link judges expiry once the hellos are in. The calls that its front door forwards go by the same time, and so does its choice to give up the lead.
The alarms name the clock, and the systemd unit starts after `time-sync.target`.

The first fix went by when the node's own certificate was issued, and so caused [LI12](li12-expired-nodes-accept-each-other.md). The ledger's committed time
is no better. It is one leader's clock, a verifier has none, and a floor cannot show that a clock is ahead.

**Some of this is open, and cannot be mended.** An expired certificate may be a thief's, who tells whatever time suits him. So these look the same from inside:

| A node that should link | A node that must not |
|---|---|
| most running clocks of its committee are past the certificates' end | the certificates have truly expired |
| its clock is past only its peers' certificates | its clock is right, and thieves have its colleagues' expired certificates |

Both refuse, and their logs say why. Links that stand are not cut. The time that a node [has noted](li12-expired-nodes-accept-each-other.md#fix) does not help, since the machine may have been off for years.

## What was tried

For a while, three colleagues could also outvote a clock by which the node's own certificate was valid. That mended the second row when three colleagues ran.
But three expired certificates then opened the links of a member whose clock and certificate were both sound, and so did colleagues whose clocks were behind.
To let a thief into a sound committee is worse than to keep one wrong clock out, so it was undone.

## Cost

The hello is 8 bytes longer. A committee whose clocks are mostly years ahead makes no new links, as at 38db579, though it did under the first fix.

## Tests

- `a_clock_at_1970_turns_no_peer_away_and_is_named_in_an_alarm`
- `a_clock_that_is_years_out_goes_by_two_colleagues_and_turns_only_the_expired_away`
- `thieves_with_every_colleagues_expired_certificate_do_not_outvote_a_sound_clock`
- `colleagues_whose_clocks_are_behind_do_not_make_a_sound_node_accept_an_expired_peer`
- `a_verifier_whose_clock_is_years_ahead_goes_by_the_main_shard_alone`
- `what_wrong_clocks_once_said_does_not_make_a_sound_node_turn_a_peer_away`
- `a_front_door_whose_clock_is_years_ahead_forwards_calls`, with real processes
- `a_clock_that_is_past_only_its_peers_certificates_turns_no_peer_away` and `a_committee_whose_clocks_are_all_years_ahead_makes_links` are expected to fail.
  The first is the same story as that of the thieves, and wants the opposite.

## Review

An independent review of the first fix confirmed that two expired nodes accept each other, and lists that as [LI12](li12-expired-nodes-accept-each-other.md).
An independent review of the second showed both ways of outvoting a sound clock over real links, and undid that part. It agrees that the two rows cannot be told apart.
It also found that the longer hello had broken the taps of `review/impostor.py`, and mended them.
