# ED2. One wrong clock kept a whole committee down

## How it showed

After a power cut, one machine's clock read 1970, or three years ahead. Its committee needed all five, and stayed without a leader. The status blamed the network or the certificate.

## Cause

Each node judged its peers' certificates by its own clock, so that one turned them all away.

## Fix

A node whose own certificate is invalid by its clock goes by the time at which that certificate was issued, which is now in its serial number.
If its certificate really has expired, sound peers still turn it away. The alarms name the clock, and the systemd unit starts after `time-sync.target`.

## Cost

Such a node accepts a certificate that has expired since its own was issued. So two expired nodes accept each other.
This is for links between nodes. Calls that such a node's front door forwards still go by its clock, so its clients may need another door (read, not run).
It does not help a clock that is past its peers' expiry and not its own.

## Tests

`a_clock_at_1970_turns_no_peer_away_and_is_named_in_an_alarm`, and
`a_clock_that_is_past_its_own_certificate_turns_away_only_those_that_had_expired_before`.
`a_clock_that_is_past_only_its_peers_certificates_turns_no_peer_away` is expected to fail: that part is open, since a node cannot tell it from a true expiry.

## Review

An independent review confirmed that two expired nodes accept each other, and lists that as [LI12](bug-li12-expired-nodes-accept-each-other.md).
