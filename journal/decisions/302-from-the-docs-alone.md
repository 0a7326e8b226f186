# 302. Five jobs from the docs alone

A reader who wrote none of the code did these with the release build of 6f1112c0, and read no product source. Each ran on one machine, on two shards, at a load of about 280 on 32 cores. No payment or answer was wrong.

| Job | Result |
|---|---|
| Import 304 customers, with debts and two currencies | A second run changed nothing. The same file without leading zeros, or with two rounded names, was refused. |
| Two replicas of a Python backend pay the same 60 orders through two tellers. One replica and one teller are killed. | Both got the same ids, and the shop was paid once for each. |
| Three payrolls of 200 lines, one of them twice at once | 600 payments. A copy that had lost its references' zeros was refused. |
| Close the books at a time | All 304 balances matched sums made from the files. |
| Follow the events | 11,647, alike when followed and when read later. They added up to each of 9,787 exported balances. |
| Upgrade from 9ce1192c, by hand and by `kedge dev` | No balance changed. After the one by hand, a payroll of the old build was `sent earlier`. |

## Right files that are refused

Of 12 payrolls with commas, and 16 customer files with names of 16 to 20 digits:

| File | 17a45b4b | What passes it |
|---|---|---|
| Three payrolls that mix text and numbers after the amount | Took them | `--total` |
| Four with an employee number such as `7` or `1000` after the amount | Refused them too | Semicolons, but not `--total` |
| 200 names of 18 digits that end in a sub-account, mostly `00` | Took it | `--distinct-zeros` |
| Three names of 17 digits, one of which ends in `0000` by chance | Took it | `--distinct-zeros` |
| Two files of 16 digits in steps of ten | Refused the long one too | `--distinct-zeros` |

Each message names a way on. But `--distinct-zeros` also turns off the check of leading zeros. In 130 other spellings of two small files, none was misread.

## Changes to the docs

- A payroll with numbers beside its amounts should have semicolons or tabs. Putting the amount last also passed, but is not advised: a dry run then takes `1,2,1,250` as 250 with the reference `1`, which is [the known gap](285-what-a-file-or-a-silence-shows.md).
- The import's commands failed as written with a folder from `kedge teller init`. They used its cluster file, and asked for the issuer's key.
- The teller of `kedge dev` has no `custodian.key` to pay a file with.

## The rehearsed upgrade

`testing/frozen/rehearse.py` is again as strict as at 17a45b4b ([301](301-review-of-ids-events-keys-and-files.md)). It has the same load, timing and assertions, and both builds audit. Its times no longer include a teller's start. One run on one shard credited 6,119 of 6,119 payments, and paid again after 2.1 s.
