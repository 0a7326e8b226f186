# PR1. A member passes its memory budget while proofs lag

**This bug is open.**

## How it showed

With 625,000 accounts, 3,125 payments a second and proofs of 4 s, the largest of five members [reached 379 MB](../docs/results/memory.jsonl)
in half an hour, where the budget is 354. An independent review saw up to 396 MB. `kedge-lab scenario dear-proofs` misses its target of
level memory.

## Cause

It is not known in full. The review ran members with an allocator that counts what is live. The live heap peaked in the seventh minute, and
was then 140 to 160 MB. Resident memory was level from the eighth minute to the end of the run, at the seventeenth. So it found no leak:
over half of what is resident is earlier peaks, what the allocator keeps, and the unused parts of huge pages. The budget allows too little
for those.

## What was tried

Those measurements, and the ones in [journal 051](051-memory.md). Nothing bounds what the allocator keeps. A larger term in the budget would
only restate the figure, and no run of hours has shown which term would hold, so the budget is unchanged.

## Cost

Give each member a fifth more memory than its budget.

## Tests

`the_budget_covers_what_members_held_under_proofs_of_four_seconds` is expected to fail. **It is a reminder, and measures nothing.** It compares
the budget's formula with the figure in the recorded run, and starts no member, since a member takes many minutes to grow so far. So it would
not notice members that took more, or less. Only `kedge-lab scenario dear-proofs`, or a new record, shows that.
