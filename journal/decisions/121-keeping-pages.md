# 121. Keeping empty pages for four seconds

## The problem

Since [PR1](../bugs/pr1-memory-over-budget.md), each empty page went back to the system at once. So each block's buffers were faulted in anew: nine faults a payment.

## The options

These are single runs of one build, with `MIMALLOC_PURGE_DELAY` and `MIMALLOC_ALLOW_THP`. The first column is from a quiet machine, and the others were run side by side on a busy one.

| Pages go back | `bulk` at 300,000: µs, faults | `peak` at 3,125: µs, faults | its peak, MiB |
|---|--:|--:|--:|
| at once | 34.8, 3.4 | 241, 11.7 | 135 |
| every second | | 219, 2.1 | 150 |
| **every 4 s, the allocator's default** | 26.5, 0.44 | 214, 1.8 | 152 |
| the same, with huge pages | 24.8, 0.03 | 213, 0.15 | 221 |

Huge pages cost 70 MiB for little. Pools of buffers were not built, since they could save only the faults that huge pages do.

## What it costs

A member's peak at 60,000 a second on two shards is 288 to 298 MB, of a budget of 396 to 432. It was 256 to 267. In `bulk` at 300,000 it is 776 to 914 MB, of 1,176 to 1,466, and was 511 to 534. The new index is in both.
PR1's load ran for 17 minutes on an overloaded machine, and peaked at 391 MB of a budget of 539. Provers were starved there, which raises both figures. The run of 45 minutes on a quiet machine was not repeated.

## A wrong guess

We took it that an idle node allocates enough to have its pages given back. A review found members holding 175 to 197 MiB half a minute after a burst, where they had held 44 to 54.
The test had hidden that, by prompting the allocator itself. A thread now does so every second, and the test only waits. Idle members then fall to 98 to 121 MiB within 5 s, and stay there. That is still twice what they held before, and the rest was not traced.
