# CL72. A Python submission that was shared or interrupted could give a wrong outcome

## How it showed

**Found by** an independent review.

An independent review had two threads submit one `Submission`, and stopped each before every line in turn. That sharing is ordinary: a wallet sees an unknown payment through
while the caller that it told `Unknown` submits it too.

| The true outcome | The other thread's stale answer | Told, in 600 interleavings |
|---|---|---|
| credited | unknown | `Declined`, "no money moved", 16 times. A return with the state `unknown`, 32 times. |
| returned | in flight | Success, from a wait for `credited`, 32 times. |

With one thread, a `KeyboardInterrupt` at one line left an order of a batch `refused` although an earlier attempt was unknown, and the next `submit` raised `PartlyPaid`.
And a first answer with fewer payments than orders was taken for the success of all. No honest node gives one.

## Cause

`payments` was read, merged and written back in several steps, a later answer always replaced an earlier one, and `submit` read the list again after it had judged it.

## Fix

A submission only ever adds to its answers. `payments` is worked out from them, with the furthest answer winning, and `submit` judges and returns one view. An answer that is too short counts for nothing.

A lock was tried first. The test that interrupts each line hung with it, and a lock survives neither a fork nor pickling.

## Cost

A submission keeps each different answer, and goes through them whenever `payments` is read. That can no longer be assigned to.

## Tests

In `clients/python/tests/test_sharing.py`, and each fails without the fix:

- `test_a_stale_answer_to_one_thread_does_not_change_what_another_is_told`
- `test_interrupted_at_any_line_a_submission_forgets_no_doubt`
- `test_an_answer_that_leaves_an_order_out_is_not_taken_for_success`

## Review

An independent review read the merging against the order in which a node reports stages, and found no true answer that it would drop as stale. Threads that lose a count of refusals
can only make an order unknown. The tests fail on the code before the fix, and passed six times of six on two busy cores.
A stall of 4 s could fail the first test, so its client now waits as long as the test does.
