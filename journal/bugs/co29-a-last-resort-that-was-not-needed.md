# CO29. The last resort was taken when it was not needed

## How it showed

**Found by** whom is not recorded.

This was found by reading the first version of `kedge last-resort`. `serve`, given to members that had yet to rejoin, was kept, and later
let them serve unchecked. `start` went ahead where `kedge switched-off` would have done, and for a minute gave up on any further member that
stopped. `kedge status` named the command in ordinary outages, and gave no advice for three empty disks or for a committee that waits for
another.

## Cause

Neither the command nor the members asked whether the committee was in the state that the word is for.

## Fix

A member takes the word to stop waiting only once it has rejoined. The command watches the committee for three seconds, and refuses with the
safe step if there is one. It does without only the seats that were down when it began. `kedge status` gives the safe step, and leaves the
last resort to the runbook.

## Cost

The command takes three seconds longer. A node's status has one more field, `awaited_committees`.

## Review

An independent review read the checks. On real processes it gave ordinary commands at random, true and mistaken, after 24 power cuts that each
left two seats dead, empty or old. No acknowledged payment was lost.

## Tests

- `a_member_that_has_not_rejoined_does_not_keep_the_word_to_stop_waiting`
- `a_committee_that_lost_two_machines_waits_until_one_is_back_and_needs_no_last_resort`
- `three_empty_disks_are_named_by_the_status_and_refilled_only_by_the_last_resort`
