# PR1. A member passed its memory budget while proofs lagged

## How it showed

**Found by** the project's own measurements of memory. The check of the promises at 38db579 listed it as a bug.

With 625,000 accounts, 3,125 payments a second and proofs of 4 s, the largest of five members [reached 379 MB](../runs/results/memory.jsonl)
in half an hour, where the budget is 354. An independent review saw up to 396 MB, with a live heap of 140 to 160 MB, and found no leak.
`kedge-lab scenario dear-proofs` missed its target of level memory.

## Cause

Nothing bounded two things that the allocator held. It asked for huge pages, and one that holds a single object is resident whole.
And it kept empty pages for seconds, so each peak began on top of the last. Members of one ledger were given different settings, and these were their peaks, in MB:

| | with it | without it |
|---|--:|--:|
| huge pages, after seven minutes | 342 | 303 to 312 |
| keeping empty pages, after two minutes and with no huge pages | 274 | 239 |

## Fix

The allocator is built without huge pages, and gives each page back as soon as it is empty (`crates/cli/src/allocator.rs`). The budget is unchanged.

The same run, on six cores of a busy machine, is the second line of [the record](../runs/results/memory.jsonl). Provers were short of time, so blocks were larger than before, and so was
the budget that the members reported. Even so, none reached the 354 MB of a quiet machine.

| minutes | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| the leader's peak so far | 278 | 295 | 311 | 312 | 328 | 345 |
| the largest follower's | 265 | 276 | 294 | 298 | 317 | 317 |
| the budget that the leader reported | 392 | 392 | 427 | 412 | 424 | 420 |

The third line of the record is a run of 45 minutes, of a84b6c6 with the default settings and whole proofs, on four cores that it shared with tests. **Memory levelled off within the budget.**
These are of all five members, read every 15 s, for the five minutes up to each time:

| minutes | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| least resident | 119 | 217 | 230 | 243 | 242 | 247 | 242 | 245 | 242 |
| median | 209 | 239 | 250 | 257 | 260 | 265 | 263 | 265 | 260 |
| the leader's peak so far | 265 | 281 | 294 | 296 | 296 | 303 | 311 | 314 | 314 |
| the highest budget that a follower reported | 393 | 388 | 391 | 404 | 400 | 410 | 413 | 422 | 404 |

The peak did rise by 18 MB after the 25th minute, while the largest blocks grew and the budget rose by 22. No member's peak came within 80 MB of the budget that it reported, or within 40 MB of 354.
One run of this length cannot rule out a growth of a few megabytes an hour. It had one shard, so no receipts, and nobody read the past.

Giving pages back at once proved too dear under load. They now [go back every four seconds](../decisions/121-keeping-pages.md).

## What was tried

Delays of 1 or 25 ms before a page is given back, and other ways for threads to share pages, gave no clear gain.

In the run of half an hour the peaks were still rising at the end, and so were the blocks' sizes, so it could not tell the two apart.
`dear-proofs` was not run again at its full size, which needs 32 cores. With one shard at the same load, its halves were 180 and 196 MB before, and 126 and 134 after. Both meet the target.

## Cost

Giving pages back took a follower from about 14 to 15 s of CPU outside proofs, over two minutes, with three times the page faults.
The cost of small pages was not measured, nor was a shard's capacity, which is likely to be lower.

## Tests

`what_stays_resident_after_a_burst_is_near_what_is_still_in_use` measures its own process, and fails without either setting. `the_budget_covers_what_members_held_under_proofs_of_four_seconds`
was the expected failure, and passes on the new record. It only compares the budget with that figure, and starts no member. Growth over hours has no test.

## Review

An independent review saw the first test fail without each setting, and found no unsafe code in the change. To tell a leak from buffers that fill slowly, it ran the same load
with proofs of 1 s and with the index's memtable and cache cut to 1 MiB each. The peaks rose only when a busy machine made blocks large, and the budget rose with them. These are MB, for the largest of five:

| minutes | 2 | 5 | 7 | 10 | 15 | 21 |
|---|--:|--:|--:|--:|--:|--:|
| resident | 191 | 188 | 205 | 215 | 203 | 202 |
| peak so far | 215 | 215 | 241 | 241 | 241 | 241 |
| budget | 286 | 287 | 331 | 332 | 333 | 332 |

So the bug is taken to be fixed: the overshoot does not come again, and nothing was seen to grow with time. That is one run with other settings, with no raw record.
The run of 45 minutes came after this review.
A second review read its record. The median is level from the 25th minute, while the highest peak still rose from 296 to 314 MB. The test of the budget now goes by both later runs, so it still asks for 345.
