# LI34. Callers with tokens take a member past its memory budget

**This bug is open,** for very many short calls. It is mended for long requests, long replies, and streams that are held back. It was the second half of [LI10](li10-strict-targets-and-storms.md).

## How it showed

**Found by** whom is not recorded.

These are members of an empty ledger, which report a budget of 164 MB.

| tokens held | it had | and now has |
|---|--:|--:|
| 600 unfinished requests of 512 KiB | 237 MB | less than its budget |
| 180 streams with their answers unread and their windows full | 310 MB | 99 MB |
| 12,000 unfinished requests of 16,000 bytes | 369 MiB more | under 160 MiB more |
| 30,000 unfinished requests of 1,000 bytes | not measured | 435 MB, or 97 with `gateway.pages = 2048` |

A storm of payments once took a member to 616 MB ([journal 051](../decisions/051-memory.md)). That has not been reproduced, and the budget that it reported then, which rises with large blocks, is not known.

After the fix of [PR1](pr1-memory-over-budget.md), two storms were run on six busy cores, and neither passed the budget. Beside 625,000 accounts, a client that offered 60,000 payments a second
took members to 286 MB, where they reported a budget of 429. In `kedge-lab scenario storm` the largest held 545 MB, with 1,745,001 accounts, for which the budget is at least 578.
The shard carried only about 6,000 payments a second in both, so they do not rule out what a faster machine would let pile up.

## Cause

Each set of limits had 256 MiB of pages, so that one token could have 12,288 short calls open. A few long calls could fill the same pages, and each short one could fill its own.

## Fix

Bytes have a limit of their own, `gateway.buffer_bytes`, of 48 MiB for each set. It counts all that pages were charged for beyond a call's own, but for a relay's fixed 16.
It also counts each request's headers and body beyond 2 KiB. What finds no room ends as it does for want of a page: it is refused if it has had no effect, and unknown otherwise.
The budget is unchanged. `gateway.pages` is now a setting.

## What was tried

An open call takes about 13 KB however short it is, in the libraries of HTTP/2 and gRPC and in its task. [The limits](../../docs/reference/limits.md#calls-that-wait-for-one-shard) promise one token 12,288 of them,
which is an empty member's whole budget. The target's load, sent through one door as single calls that wait for their credits, needs thousands. So no default keeps both promises,
and the number of calls was left as it is.

Two things were built later, run, and taken out:

- **A term for open calls in the budget,** of 16 KiB for each and 64 KiB for each connection, at the most that there had been. It saved no memory: the member that held 436 MB only reported a budget of 633 MB
  in place of 164, and callers could raise the very figure that is meant to show them by 790 MB. A wider budget is no fix.
- **A real bound,** which charged each call's 13 KiB to `gateway.buffer_bytes`, and refused the excess as busy. The expected failure then passed, with 143 MB resident of 164. But one token could have only 3,072 calls open,
  and `calls_that_were_let_in_are_told_the_truth_when_their_token_has_no_page_left` failed. The target's 3,125 payments a second, each waiting 1.5 s for its credit, need about 4,700, so it would turn honest callers away.
  The 20 MB that were left would not hold the difference for both sets of limits, let alone the promised number.

A bound on unfinished requests alone was not built. It would pass the test and leave the bug, since calls that wait cost as much: 9,000 calls of `Pay` that waited for finality took a member to 145 MB.
Only a far cheaper call would keep both promises.

Lower `gateway.pages` and `gateway.connections` at a member that has only its budget: 3,900 connections, each with an unfinished request of 24,000 bytes, took one to 408 MB. Waiting orders and waits for receipts have [limits](../../docs/reference/limits.md#the-gateway) that are outside the budget too, and were not measured.
Nor was a member at the target, which has less of its budget to spare than an empty one.

## Cost

One token can hold 36 MiB where it could hold 192. That is 24 streams that are held back with their windows full, or about 100 that each keep to 2,048 single orders, as a refused client should.
A further one is broken off, and its client sends again what is unknown. Each token that holds all that it can leaves a quarter to the next, so three leave 750 KB, and it took four to leave so little. Revoke them.
A stream whose replies are not being taken is charged 256 bytes for each order and receipt that it is owed. So one token's streams can be owed about 147,000 while they are held back, where its limits let them be owed 245,760.

## Tests

- `a_storm_of_requests_leaves_a_member_within_the_budget_that_it_reports`
- `streams_that_are_held_back_leave_a_member_within_its_budget`
- `requests_that_each_fit_their_own_page_are_charged_for_their_bytes`

Each fails without the limit. `with_fewer_pages_short_calls_leave_a_member_within_its_budget` shows the setting, and `as_many_short_calls_as_are_let_in_leave_a_member_within_its_budget` is expected to fail.

## Review

An independent review read each charge. None waits, so none can deadlock; each is given back when it is dropped; and none calls refused what may have had an effect. One large charge could take all that was left,
which is [SE39](se39-one-lease-takes-all-buffers.md). It ran `floods --quick` twice each with this limit and without, on four busy cores. All four runs admitted every payment and had no election,
and each missed two to four targets of time. It could not offer the 60,000 payments a second that the limits are sized for, and found no plain way to bound what is left.

Another took the term for open calls out again, put the tests back as they were, and tried the real bound.
