# CL49. A copy of the command's folder of links passed for the original

The folder, this fix and its tests are gone, since the last fix of [CL42](cl42-a-resend-beside-its-first-run.md) needs none of them.

## How it showed

**Found by** whom is not recorded.

The temporary folder of a paused `kedge pay` was copied, as into a machine's image. A resend that used the copy exited 4, and the first run then paid with a later nonce.

## Cause

The [folder's mark](cl42-a-resend-beside-its-first-run.md) was only a random number that was kept in it.

## Fix

The mark is a hash of that number, of when its link was made, of the folder's device and inode, and on Linux of the boot's id. So a crash of the machine, which may lose links, changes it too.
A machine that is cloned while it runs, memory and all, cannot be told from its original by anything inside it.

## Cost

A resend after a reboot exits 9 where it exited 4.

## Tests

`a_copy_of_the_folder_does_not_pass_for_the_first_runs`. No test reboots.

## Review

An independent review read the fix and ran its test, and found no new wrong answer. Whatever changes the mark by accident, such as a change of the link's owner, gives exit 9 or stops a run, whose exit 4 is then true.
Where there is no boot id, as on macOS, a crash that loses links goes unseen. The clone of a running machine was left open, under CL42.
