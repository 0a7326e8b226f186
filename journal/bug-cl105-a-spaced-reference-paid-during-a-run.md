# CL105. `kedge pay --file` pays a reference again that is paid with spaces round it during the run

**Open.** It is what [CL100](bug-cl100-a-reference-with-spaces-round-it.md) leaves. The programs of 898926de have it too. The two forms of that fix that were taken out did not.

## How it showed

**Found by** an independent tester, on real processes, while testing CL100.

A file's last line had the reference `" x "`. The run was paused after its first line, and the same payment was made with `--reference ' x '`.
The run then paid that line too, and exited 0, three times of three. With no spaces it said `1 paid earlier`.

A line is also paid again if its spaces are not those of the earlier payment, as when an owner answers CL100's refusal by taking them out.

## Cause

Only `check` looks for the reference with its spaces, before anything is sent. `Payer::pay` reads on when it loses a nonce, but then looks only for the reference without them.

## Fix

None has been tried. `Payer::pay` could look for both. That would not help where the spaces differ, since those are two references.

## Tests

`a_reference_that_is_paid_with_spaces_during_a_run_is_not_paid_again`, in `crates/cli/tests/payouts.rs`, is expected to fail.
