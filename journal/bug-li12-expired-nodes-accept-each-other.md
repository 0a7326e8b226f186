# LI12. A node whose certificate has expired accepts other expired certificates

## How it showed

This bug is open. An independent review of [ED2](bug-ed2-one-wrong-clock.md) set a node's clock a year past its certificate's end, and it accepted a peer whose
certificate had ended at the same time. Certificates [cannot be revoked](bug-se19-certificates-cannot-be-revoked.md), so a stolen one outlives its expiry at such a node.

## Cause

It came with the fix of ED2. A node whose own certificate is invalid by its clock goes by when that certificate was issued. It cannot tell a true expiry from a clock that is ahead.

## What was tried

Before that fix such a node refused everybody, and one wrong clock kept a whole committee down. That takes no attacker, so it is the worse bug, and the fix stays.
Certificates that had expired before the node's own was issued are refused. To do better, a node would need the time from somebody that it trusts.

## Cost

It takes a stolen certificate, and a node that has missed its renewal or whose clock is years out. That node raises an alarm, and nodes with valid certificates and sound clocks refuse the thief.

## Tests

`a_node_whose_certificate_has_expired_turns_away_a_peer_whose_certificate_has_too` is expected to fail.
