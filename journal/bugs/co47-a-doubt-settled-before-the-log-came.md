# CO47. A leader's check settled the doubt of followers that lacked its log

## How it showed

**Found by** an independent review of [CO27](co27-old-disks-beside-a-member-that-stayed-up.md).

An independent review of [CO27](co27-old-disks-beside-a-member-that-stayed-up.md) found it, in the simulator. Three disks go back to when the other two seats were
excused, and cannot reach the main shard. One of those two leads, with the true log. It is checked, and both are lost before the three have its entries. The three
elected, served, and denied a final payment.

## Cause

A follower took its leader's word that a doubt was settled, however little of that leader's log it had.

## Fix

A leader says so only to a follower whose log matches its own as far as it reached at the check. Any other member says so only to its leader.

## Cost

A follower that lags, and cannot ask the other committees itself, stays in doubt until it has those entries.

## Tests

`a_leaders_check_settles_nothing_for_followers_that_lack_its_entries` fails without the fix.

## Review

An independent review read the fix for a wait without end, and found none. The mark is capped at the leader's last entry, so any follower that catches up passes it.
An excused follower is sent no entries, so it waits until it is active again, or asks for itself. A follower's word already counted only with its leader.
The review also read the change to the simulator's siege, which excuses fewer waits than before and none that is new.
