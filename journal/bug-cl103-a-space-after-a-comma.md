# CL103. `kedge pay --file` takes a space after a comma for part of another payment's reference

**Open.** It is a cost of [CL100](bug-cl100-a-reference-with-spaces-round-it.md). The programs of 898926de pay both files below.

## How it showed

**Found by** an independent tester, on real processes, while testing CL100.

A file paid the hexadecimal reference `2031` and zeros, which is a space and a `1`. A later file had the line `16, 499, 1, 1`, with another payee and amount.
It was refused with `16/0 has paid this reference`, though that line's reference is `1`. A file with both kinds of line is refused in the same way, if only the hexadecimal one has been paid.

Nothing is sent. It takes a payer that has paid the very bytes of the field, spaces and all, by `--reference` or in hexadecimal.

## Cause

`check` cannot tell spaces that were meant from those that only follow a comma, and refuses for either.

## Fix

None has been tried. To refuse only if the payee and amount are the same would narrow it, but would pay an edited line again.

## Tests

`a_space_after_a_comma_does_not_make_a_line_into_another_payment`, in `crates/cli/tests/payouts.rs`, is expected to fail.
