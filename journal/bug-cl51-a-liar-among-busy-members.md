# CL51. One member could raise the limit of a download while the others were busy

## How it showed

Four members refused a download as overloaded. The fifth was asked in each round, and its long answer was kept at the third. A liar could have gone on so to any size.

## Cause

[The limit](bug-cl46-invented-accounts-in-a-download.md) rose at every second long download, whoever sent it.

## Fix

A member's second long download counts only if no other has said since its first that it is busy.
It still counts if all the others are down or lack the height. A lone liar looks just like the last honest member then, and that one must be able to give a backup.

## Cost

A download of over 8 MiB waits for a second member while any says that it is busy. So a liar that says so can hold up the last honest member, until it is stopped.

## Tests

`one_member_does_not_raise_the_limit_of_a_download_while_the_others_are_only_busy`

## Review
