# K37. A lone member could fill an auditor's memory

## How it showed

**Found by** an earlier review of the clients.

While its colleagues were down, one member sent `audit`, `export` or `backup` any number of invented accounts.

## Cause

One member could raise the limit of a download again and again, so that the last member of a shard could give a backup.

## Fix

Only two members raise it. One alone may send 16 MiB, or what `--lone-member-mib` allows, and the error names that flag. Within that size its progress counts against the timeout, which ends that part of [K43](k43-a-long-download-timed-out.md).

## Cost

A backup from the last member of a shard of over 290,000 accounts needs the flag.

## Tests

`a_lone_member_cannot_fill_an_auditors_memory_with_invented_accounts`, `the_last_member_of_a_large_shard_gives_as_much_as_the_caller_allows` and `a_lone_member_gains_room_and_time_only_up_to_the_size_that_is_chosen`
