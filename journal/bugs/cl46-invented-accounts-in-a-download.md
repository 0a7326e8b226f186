# CL46. One member could fill an auditor's memory with invented accounts

## How it showed

**Found by** whom is not recorded.

A member of a shard of 101 accounts answered a download with 524,288, and `kedge audit` kept them all before it found them false. It then asked another member, and gave the right answer.
A liar could go on until the timeout, or until the command had no memory left. No answer was false.

## Cause

A state can be checked only once it is whole, and no header says how many accounts it has.

## Fix

A download of accounts or of bundles is dropped once it passes 8 MiB, and the next member is asked. At every second such download the limit becomes 16 times higher.
So a liar can send 8 MiB, or 16 times what an honest member would. It raises the limit alone only while all the others fail, and [none says that it is busy](cl51-a-liar-among-busy-members.md).

## Cost

A shard of over about 150,000 accounts is asked for three times, and two of those end at 8 MiB. Above about 2,400,000 two more end at 128 MiB. Each has a member make a snapshot.
On four busy cores, three audits of one shard of 1,000,000 accounts took 1.2 to 1.6 s before, and 1.3 to 1.4 s after. Larger shards were not timed.

## Tests

- `a_member_cannot_fill_an_auditors_memory_with_invented_accounts`
- `a_shard_whose_download_passes_the_first_limit_is_audited`, which passes without the fix too
- `a_long_download_is_kept_once_two_have_been_as_long`

## Review

An independent review found that one member could raise the limit again and again while the others were only busy (CL51). A long download still ends when a single member is left, which is now a test.
By reading, one whose snapshot is slow to make, as of an old height, can need three or five times the `--timeout` that it did.
