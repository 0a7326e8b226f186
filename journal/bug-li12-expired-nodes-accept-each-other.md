# LI12. A node whose certificate has expired accepts other expired certificates

## How it showed

An independent review of [ED2](bug-ed2-one-wrong-clock.md) set a node's clock a year past its certificate's end, and it accepted a peer whose
certificate had ended at the same time. So a stolen one outlived its expiry at such a node.

## Cause

It came with the fix of ED2. A node whose own certificate was invalid by its clock went by when that certificate was issued. Alone, it cannot tell a true expiry from a clock that is ahead.

## Fix

Such a node now believes its clock, unless two colleagues outvote it. [ED2](bug-ed2-one-wrong-clock.md) has the rule. A stolen certificate has one vote at most, and none once a later
certificate of that seat has been seen.

**A little of this is open.** A node whose clock is behind, and that has not heard two colleagues with sound clocks, accepts a certificate that has expired since. If it reads before 2000, that means since its own was issued.
Nothing that it has seen shows a later time. To refuse everybody instead would keep a committee down whose five clocks had all gone back to 1970.
A clock that is behind by less than the age of the node's own certificate is not put forward either, because a colleague's vote may be stale, and must not make a sound node refuse.
And two stolen certificates of its committee outvote a node whose own has truly expired, because it sees just what a node sees whose clock is years ahead.

## Cost

Nodes whose certificates have all expired no longer link to each other. `kedge renew` mends that, with no restart.

## Tests

- `a_node_whose_certificate_has_expired_turns_away_a_peer_whose_certificate_has_too`
- `a_node_that_has_expired_turns_away_a_thief_who_says_that_the_time_is_earlier`
- `the_certificates_that_colleagues_had_before_a_renewal_do_not_speak_for_them`
- `a_node_that_is_decades_behind_and_hears_no_colleague_turns_an_expired_peer_away`, `a_clock_that_is_behind_by_less_than_its_certificates_age_turns_an_expired_peer_away`
  and `two_thieves_do_not_outvote_a_node_whose_certificate_has_expired` are expected to fail.

## Review

An independent review found that three expired certificates could outvote even a sound node, and [undid that](bug-ed2-one-wrong-clock.md#what-was-tried). It added the last two
expected failures, and saw the tests over real links fail when the votes, the check of expiry or the rule about later certificates were taken out.
