# LI34. Callers with tokens take a member past its memory budget

Long requests, long replies and streams that are held back now fit in the budget. Very many short calls take what they took, and the budget now counts them. It was the second half of [LI10](bug-li10-strict-targets-and-storms.md).

## How it showed

These are members of an empty ledger, which report a budget of 164 MB.

| tokens held | it had | and now has |
|---|--:|--:|
| 600 unfinished requests of 512 KiB | 237 MB | less than its budget |
| 180 streams with their answers unread and their windows full | 310 MB | 99 MB |
| 12,000 unfinished requests of 16,000 bytes | 369 MiB more | under 160 MiB more |
| 30,000 unfinished requests of 1,000 bytes | not measured | 435 MB, or 97 with `gateway.pages = 2048` |

A storm of payments once took a member to 616 MB ([journal 051](051-memory.md)). That has not been reproduced, and the budget that it reported then, which rises with large blocks, is not known.

After the fix of [PR1](bug-pr1-memory-over-budget.md), two storms were run on six busy cores, and neither passed the budget. Beside 625,000 accounts, a client that offered 60,000 payments a second
took members to 286 MB, where they reported a budget of 429. In `kedge-lab scenario storm` the largest held 545 MB, with 1,745,001 accounts, for which the budget is at least 578.
The shard carried only about 6,000 payments a second in both, so they do not rule out what a faster machine would let pile up.

## Cause

Each set of limits had 256 MiB of pages, so that one token could have 12,288 short calls open. A few long calls could fill the same pages, and each short one could fill its own.

## Fix

Bytes have a limit of their own, `gateway.buffer_bytes`, of 48 MiB for each set. It counts all that pages were charged for beyond a call's own, but for a relay's fixed 16.
It also counts each request's headers and body beyond 2 KiB. What finds no room ends as it does for want of a page: it is refused if it has had no effect, and unknown otherwise.
`gateway.pages` is now a setting.

The budget has a term for open calls: 16 KiB for each, and 64 KiB for each connection that has one, at the most that there have been, less 16 MiB. `gateway.pages` and `gateway.connections` bound it.
**That saves no memory.** It makes the reported figure true, as the terms for accounts and operations do, which callers raise too. And it gives the operator a ceiling to size a machine by, or to lower.

| tokens held | resident | the budget was | and is |
|---|--:|--:|--:|
| 30,000 unfinished requests of 1,000 bytes | 436 MB | 164 MB | 633 MB |
| 3,900 connections, each with an unfinished request of 24,000 bytes | 408 MB | 164 MB | 466 MB |

9,000 calls of `Pay` that waited for finality, with the main shard down, were all let in, and their member held 145 MB.

## What was tried

An open call takes about 13 KB however short it is, in the libraries of HTTP/2 and gRPC and in its task. [The limits](../docs/limits.md#calls-that-wait-for-one-shard) promise one token 12,288 of them,
which is an empty member's whole budget. The target's load, sent through one door as single calls that wait for their credits, needs thousands. So no default fits them in a budget without a term for them,
and the number of calls was left as it is. A limit on unfinished requests alone would pass the tests, and leave calls that wait.

Connections without an open call, waiting orders and waits for receipts have [limits](../docs/limits.md#the-gateway) that are outside the budget, and were not measured.
Nor was a member at the target, which has less of its budget to spare than an empty one.

## Cost

Callers can raise the reported budget by up to 790 MB with the defaults, and it stays raised until the member restarts. Watch the gauge `gateway.pages` to see them. No call is refused that was not before.

One token can hold 36 MiB where it could hold 192. That is 24 streams that are held back with their windows full, or about 100 that each keep to 2,048 single orders, as a refused client should.
A further one is broken off, and its client sends again what is unknown. Each token that holds all that it can leaves a quarter to the next, so three leave 750 KB, and it took four to leave so little. Revoke them.
A stream whose replies are not being taken is charged 256 bytes for each order and receipt that it is owed. So one token's streams can be owed about 147,000 while they are held back, where its limits let them be owed 245,760.

## Tests

- `a_storm_of_requests_leaves_a_member_within_the_budget_that_it_reports`
- `streams_that_are_held_back_leave_a_member_within_its_budget`
- `requests_that_each_fit_their_own_page_are_charged_for_their_bytes`

Each fails without the limit. `with_fewer_pages_short_calls_leave_a_member_within_its_budget` shows the setting. That test and the one of streams still hold the member to the budget that it had when idle.

These show the term:

- `as_many_short_calls_as_are_let_in_leave_a_member_within_its_budget`
- `calls_on_connections_of_their_own_leave_a_member_within_its_budget`
- `only_calls_that_were_open_at_once_raise_a_members_budget`

## Review

An independent review read each charge. None waits, so none can deadlock; each is given back when it is dropped; and none calls refused what may have had an effect. One large charge could take all that was left,
which is [SE39](bug-se39-one-lease-takes-all-buffers.md). It ran `floods --quick` twice each with this limit and without, on four busy cores. All four runs admitted every payment and had no election,
and each missed two to four targets of time. It could not offer the 60,000 payments a second that the limits are sized for, and found no plain way to bound what is left.

The term for open calls came later, and has had no review.
