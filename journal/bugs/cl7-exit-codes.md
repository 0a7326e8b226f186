# CL7. Exit 5 for what was credited or declined, and exit 1 for what was paid

## How it showed

**Found by** an independent review of 38db579.

With the main shard down, a payment within one shard printed `credited` and exited 5. So did a declined one. With stdout closed,
a payment was made, and the command exited 1 with no word.

## Cause

Every timeout counted as "went no further", which outranks a decline. And a failed print replaced the outcome.

## Fix

A timeout changes nothing once the outcome is decided, and a failed print does not change a payment's exit code.
So that `pay --stdin | head` does not go on paying unseen, `--stdin` and `--file` send no more lines once stdout is lost, and say on stderr how far they came.

## Cost

None. While the main shard is down, the command still waits out its timeout for finality before it exits 0.

## Tests

- `what_is_known_at_the_acknowledgement_keeps_its_exit_code_while_finality_is_late`
- `a_payment_that_was_made_does_not_end_like_a_mistake_when_nobody_reads_stdout`
- `paying_stops_once_nobody_reads_the_outcomes_and_says_where`

## Review

An independent review read the fix, and found nothing.
