# CL107. `kedge pay --stdin` paid 100 for `+100,000`

## How it showed

**Found by** an independent tester, on real processes, while testing the fix of [CL91](cl91-a-thousand-with-a-word-behind-it.md).

The line `1,2,+100,000` paid 100. `1,2,1,000 EUR`, with a no-break space, paid 1. The command exited 0.

## Cause

The check for a thousands mark counted the sign as a digit, and knew only the ASCII space.

## Fix

It passes over the sign, and takes any space.

`--file` has no such check. Its header fixes four columns and a reference is required, so a line with a reference and a thousands mark has five, and is refused.
A line with four is taken as it is written: `1,2,1,000 rent` pays 1, with the reference `000 rent`.

## Cost

None beyond CL91's.

## Tests

`an_empty_field_or_a_thousands_mark_does_not_shift_the_other_fields`, in `crates/cli/tests/lines.rs`, has two more lines, and fails without the fix.

An independent tester gave 38 lines to the command, before and after the fix. It now refuses a sign, and the no-break, narrow, thin and ideographic spaces, and still pays `1,2,+100,rent`.
As CL91 says, three digits with anything else joined to them are a reference, so `1,2,1,000€` pays 1. With `--file`, `7,2,+100,000` pays 100, with the reference `000`.
[CL109](cl109-a-thousands-mark-in-a-file.md) has since ended these, in both modes.
