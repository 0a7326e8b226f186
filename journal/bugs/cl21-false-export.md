# CL21. One member could falsify an export, and fail an audit

## How it showed

**Found by** an independent review of 38db579.

A member showed an earlier, genuine hand-over of a bucket in flight, and `kedge export` exited 0 with an old balance. A member that left a bundle out made
`kedge audit` say FAILED of a sound ledger.

## Cause

The client checked each bundle against the genesis, and never that they were the right ones.

## Fix

The bundles must exactly fill each channel's gap between what its destination has received and what the source's anchored books say was sent.
A member whose list does not is passed over. `audit`, `export` and `backup` all read them this way.

## Cost

If all five members agreed on a gap, the audit would end with "did not pass its checks" and not with a finding. Both exit 1.

## Tests

- `a_member_that_shows_an_earlier_hand_over_does_not_change_an_export`
- `a_member_that_leaves_out_a_bundle_does_not_fail_the_audit`

## Review

An independent review found that one member's refusal still ended a backup, which is [CL27](cl27-one-member-denies.md). The test of the export now demands that it succeeds.
