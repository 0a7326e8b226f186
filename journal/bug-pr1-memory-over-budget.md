# PR1. A member passed its memory budget while proofs lagged

## How it showed

With 625,000 accounts, 3,125 payments a second and proofs of 4 s, the largest of five members [reached 379 MB](../docs/results/memory.jsonl)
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

The same run, on six cores of a busy machine, is the second line of [the record](../docs/results/memory.jsonl). Provers were short of time, so blocks were larger than before, and so was
the budget that the members reported. Even so, none reached the 354 MB of a quiet machine.

| minutes | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| the leader's peak so far | 278 | 295 | 311 | 312 | 328 | 345 |
| the largest follower's | 265 | 276 | 294 | 298 | 317 | 317 |
| the budget that the leader reported | 392 | 392 | 427 | 412 | 424 | 420 |

## What was tried

Delays of 1 or 25 ms before a page is given back, and other ways for threads to share pages, gave no clear gain.

The peaks were still rising after half an hour, and so were the blocks' sizes, so the run cannot tell the two apart. That takes hours on quiet cores.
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
**Nobody has run the default settings for more than half an hour** since the fix, and their peaks were then still rising.
