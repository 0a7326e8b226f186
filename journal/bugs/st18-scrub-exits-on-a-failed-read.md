# ST18. A read that failed while the log was checked stopped a sound node

## How it showed

**Found by** an independent review of [ST8](st8-scrub-never-came-round.md).

In the simulator, the disks of a committee failed their reads for some seconds, and took writes as usual. A member exited when it
was next due to read its log back. An independent review of [ST8](st8-scrub-never-came-round.md) found it, and that fix had
caused it.

## Cause

Every error of that check stopped the node, which is the cure for a damaged log. But a node cannot start while its log cannot be
read, so a member that was working stayed down until the device recovered.

## Fix

Only a log that is damaged, or has lost a file, stops the node. After any other error the member goes on, raises an alarm, does
not count as healthy, and tries again within 30 seconds.

## Cost

With a dead sector in its log, a member reads the log every 30 seconds until that part is cut, and its writes wait meanwhile.

## Tests

- `a_member_that_fails_to_read_its_log_back_says_so_and_goes_on`

## Review

An independent review read the fix. A log that is cut short still counts as damage and stops the node, and so does a failed write or sync.
