# UL1. A test read a member's status too soon after its restart

## How it showed

**Found by** CI, where `a_window_that_reaches_pruned_keys_is_not_signed_and_as_a_setting_raises_an_alarm` failed at its last step. Its message was not kept, and 240 plain reruns passed. A copy that restarted the member 150 times then failed in 4.

## Cause

The test took the first status that had the alarm, and wanted the remedy in it too. A member greets its colleagues every 100 ms until two have confirmed its roster. If its log is ready first, it raises the alarm, and truly says that it waits for those two. So the test was wrong.

## Fix

The test waits for the remedy. In every status that has the alarm, that member must not be healthy. It also reads its statement before the window is closed, since the line can be pruned after that.
