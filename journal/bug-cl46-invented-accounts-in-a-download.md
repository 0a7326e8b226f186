# CL46. One member can fill an auditor's memory with invented accounts

**This bug is open.**

## How it showed

A member of a shard of 101 accounts answered a download with 524,288, and `kedge audit` kept them all before it found them false. It then asked another member, and gave the right answer.
A liar can go on until the timeout, or until the command has no memory left. No answer is false.

## Cause

A state can be checked only once it is whole, and no header says how many accounts it has.

## What was tried

Nothing was built. A bound needs a count that a header proves, or a proof with each bucket, and either changes a format. The counts that members give are only their word.

## Cost

Run the command again, which may begin at another member, and switch the liar off.

## Tests

`a_member_cannot_fill_an_auditors_memory_with_invented_accounts` is expected to fail.

## Review
