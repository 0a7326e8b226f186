# CL51. One member could raise the limit of a download while the others were busy

[K37](k37-a-lone-member-fills-memory.md) has since fixed what this left open.

## How it showed

**Found by** an independent review of [CL46](cl46-invented-accounts-in-a-download.md).

Four members refused a download as overloaded. The fifth was asked in each round, and its long answer was kept at the third. A liar could have gone on so to any size.

## Cause

[The limit](cl46-invented-accounts-in-a-download.md) rose at every second long download, whoever sent it.

## Fix

A member's second long download counts only if no other has said since its first that it is busy.
It still counts if all the others are down or lack the height. A lone liar looks just like the last honest member then, and that one must be able to give a backup.

## What was tried

Nothing was built for the lone liar. Only a proven size would tell it from an honest member, and no header holds one.
The client sees the same from both until the download ends, and the second half of the first test below demands that an honest one is kept. So a fix changes the header.

An audit now holds one bucket at a time, so the liar must put all its accounts in one bucket. Both tests do. Accounts in many buckets would fill the disk of a backup or an export instead.

## Cost

A download of over 8 MiB waits for a second member while any says that it is busy. So a liar that says so can hold up the last honest member, until it is stopped.

## Tests

- `one_member_does_not_raise_the_limit_of_a_download_while_the_others_are_only_busy`
- `a_lone_member_cannot_fill_an_auditors_memory_with_invented_accounts`

## Review

An independent review read the fix, and found no wrong answer: the limit decides only whether a download is dropped, and each that is kept is still checked against its anchor.
The limit's own test asserts what it did before. The review added the lone liar to the known issues.

Another audited a real shard of 250,000 accounts: twelve audits at once, against four places for downloads at each member, and then one with two members killed. All passed.
With four killed, `audit` and `backup` failed for want of a majority, so that run did not reach the lone member's download. No member lied in it.
