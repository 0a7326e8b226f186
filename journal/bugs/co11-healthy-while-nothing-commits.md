# CO11. All looked healthy while nothing committed

## How it showed

**Found by** an independent review of 38db579.

The log disks of three followers stalled. After 14 s with a payment waiting, the committee had a leader, five healthy members and no alarm.

## Cause

Answers to heartbeats need no disk, and nothing in a member's status looked at commits or at syncs.

## Fix

A leader whose entries have waited 5 s with none committed raises an alarm, and reports that it refuses orders, so `kedge status` exits 1.
Any member whose write to its log has taken 5 s raises an alarm too, which names the machine at fault. Members probe an idle disk, so
that alarm needs no load. The leader does not step down, since a vote needs those disks too.

## Cost

Two new alarms. A disk whose syncs take over 5 s raises them although it is only slow.

## Tests

`a_committee_that_commits_nothing_does_not_report_that_all_is_well`, and `a_follower_whose_log_has_hung_raises_an_alarm_though_its_committee_works`.

## Review

An independent review read the fix, and found nothing.
