# CO25. `kedge bootstrap` exited 0 beside a committee that had just been wiped

## How it showed

**Found by** an independent review.

An independent review ran `kedge bootstrap` in the moment after five members had started on empty folders. It exited 0 with no warning, and
the committee stayed down ([journal 027](../decisions/027-an-independent-check.md)).

## Cause

Members cannot say that all five disks are empty until they have held their roll call, and the command took the lack of that alarm for
health.

## Fix

The command succeeds only when every committee has a leader that serves. That was done in 7053b8e, but the bug stayed on the list, and one
way to it remained: from a folder with no record of the first start, the command gave its word, and a committee that could reach no other
served after one second. Now such a folder [gives no word](cl16-bootstrap-from-a-backup.md), and a committee [does not
serve](co5-co6-co12-five-old-disks-after-one-second.md) until the others have answered it.

## Cost

None beyond that of those two fixes.

## Tests

- `bootstrap_succeeds_only_if_every_committee_runs_and_counts_only_those_that_it_started`
- `a_shard_that_has_lost_all_its_disks_stays_down_until_they_are_back`
