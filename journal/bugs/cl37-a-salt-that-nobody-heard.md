# CL37. A command took another nonce when it could no longer say so

Since [CL42](cl42-a-resend-beside-its-first-run.md) a payment never takes another nonce, so this fix is gone. Its test remains.

## How it showed

**Found by** an independent review.

The first line of `kedge pay 1 3 250` was kept, as `2>&1 | head -1` keeps it. The command lost nonce 0 to another caller, and paid with nonce 1 and a new salt.
The resend with the only salt that it had printed exited 4, which says that paying anew is safe. An independent review found this.

## Cause

A line that could not be written to stderr was dropped, and the work went on. But that line is all that names the payment. Nor did anything take the first line back.

## Fix

Before it takes another nonce, the command says that the last nonce and salt no longer count. If it cannot write that, it sends nothing more, and exits 4, as the resend does.

## Cost

One more line on stderr for each lost race. With stderr closed, a payment that loses its nonce is not made.
The command cannot know of a line that was written and never read, so a script must keep the last line, as the help says. Since [CL41](cl41-a-resend-with-a-lost-nonce.md), an earlier one finds a payment that has been made.

## Tests

`a_command_that_can_no_longer_name_its_nonce_does_not_take_another`

## Review

A second review read the fix, and ran nothing. No path takes another nonce before the retraction is written, and a loss that cannot be retracted is exit 4, never 9.
It also read the changes to the hostile simulator, its oracle and the users of `review/promises`, and found that they accept no answer which they refused before.
