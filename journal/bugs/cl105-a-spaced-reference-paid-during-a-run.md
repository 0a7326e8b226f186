# CL105. `kedge pay --file` paid a reference again that was paid with spaces round it during the run

It is what [CL100](cl100-a-reference-with-spaces-round-it.md) left. The programs of 898926de have it too. The two forms of that fix that were taken out did not.

## How it showed

**Found by** an independent tester, on real processes, while testing CL100.

A file's last line had the reference `" x "`. The run was paused after its first line, and the same payment was made with `--reference ' x '`.
The run then paid that line too, and exited 0, three times of three. With no spaces it said `1 paid earlier`.

A line was also paid again if its spaces were not those of the earlier payment, as when an owner answered CL100's refusal by taking them out.

## Cause

Only `check` looked for the reference with its spaces, before anything was sent, and only for the very spaces that the line had. `Payer::pay` reads on when it loses a nonce, but then looked only for the reference without them.

## Fix

One function, `Payer::paid`, now answers for a line, both before the run and before each signature. Only the very same bytes make a line paid.

A payment whose reference differs only by spaces round it raises a doubt, and the line is refused. The message has both ways out: take the line out, or write its reference in hexadecimal, which keeps its bytes.
There is no doubt in three cases:

- The line's reference is in hexadecimal. That keeps [CL101](cl101-numbered-references-were-confused.md) and [CL102](cl102-a-reference-from-an-earlier-file.md) away.
- Another line of the file has the payment's very reference.
- The payee and the amount both differ, unless the line has spaces round its reference alone ([CL103](cl103-a-space-after-a-comma.md)).

## Cost

A new line `b` is refused if ` b ` has been paid to its payee, or with its amount, until it is written in hexadecimal. A run that meets such a payment stops at that line with exit code 6, and the next run names it.

A line whose payee, amount and spaces have all been changed is a new payment.

## Tests

Both are in `crates/cli/tests/payouts.rs`, and fail without the fix.

- `a_reference_that_is_paid_with_spaces_during_a_run_is_not_paid_again`
- `a_line_that_differs_from_a_payment_by_spaces_is_refused_until_its_owner_says_which_it_is`

## Review

An independent tester reran the first case on real processes. The earlier program paid twice in three runs of three, and this one stopped at that line each time. Both tests fail with the earlier program.
Twenty payers then ran pairs of files at once, with the same 640 payments under random spaces, tabs and quotes, beside single payments with such spaces. The runs were killed, and each line that was refused was taken out. Every payment was made once.
