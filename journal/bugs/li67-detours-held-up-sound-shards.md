# LI67. Calls that needed a stopped shard held up those about sound ones

**Found by** an independent tester, on real processes, while testing the fix of [LI65](li65-a-stopped-former-home.md), which had caused it. It broke P12. No answer was wrong.

## How it showed

A bucket had moved from shard 0 to shard 1, and shard 0 was killed. Then 700 callers asked one front door for a statement, or a payment, that only shard 0 had. Reads at that door about accounts of the sound shards took seconds, and in one run timed out. Before LI65's fix they took at most 0.41 s. With 100 callers nothing showed.

## Cause

Each of those calls searched every sound shard for a way round, and nothing bounded how many did. A node works on only four of one token's queries at a time.

Also, a present home that had pruned the statement was asked for its next stay. It answered that the bucket was on its way, and so was asked again until the time was up.

## Fix

A detour needs one of eight turns, and keeps it until it ends, or for a second. Readers and payers each have their own eight. A detour round a pruned past needs none, as before LI65. The search for an opening ends at the present home.

These are the median times of four kinds of read about sound shards, in one run of each, side by side. The machine's load average was 130 to 200.

| The 700 ask for | LI65's fix, release build | With this fix, test build |
|---|---|---|
| a statement | 3.3 to 4.1 s | 0.13 s |
| the same, which the present home has pruned | 2.6 to 4.7 s | 0.10 to 0.13 s |
| a payment | 0.9 to 1.9 s | 0.15 to 0.16 s |

## Cost

While more than about eight calls a second need the stopped shard, a call at the same door that could go round it waits for a turn. It may then fail as unreachable, as it did before LI65's fix. For statements and reads at a height, that is open as [LI69](li69-detours-wait-in-line.md).

## Tests

In `crates/cli/tests/former_homes.rs`.

- `few_of_the_statements_that_need_a_stopped_home_search_the_sound_ones`
- `a_present_home_that_has_pruned_a_statement_is_not_asked_for_a_later_stay`

Each fails with its part of the fix taken out.

Another independent tester saw each fail so, and reran the three floods: reads about sound shards took at most 0.34 s. Bursts of 400 calls that could all go round were answered within 2.1 s. Beside six calls a second that needed the stopped shard, such calls took up to 2.7 s. Beside twenty, most took 8 to 10 s, and half of the statements from the beginning failed. One large resend showed [LI68](li68-one-resend-took-every-detour.md).
