# CN1, KY4, MO7, CN11. A cancelled key exited 0

## How it showed

**Found by** an independent test of clients. The command paid nothing and exited 0, or called a decline made.

## Cause

Success was the default branch.

## Fix

Only listed outcomes succeed.

## Tests

`only_a_listed_outcome_exits_0_and_only_a_lasting_refusal_exits_1`.
