# CL101. `kedge pay --file` took one hexadecimal reference for another

## How it showed

**Found by** an independent tester, on real processes, while testing [CL100](cl100-a-reference-with-spaces-round-it.md). The programs from before that fix did not have it.

A file had 40 references, numbered from 1 in 32 hexadecimal digits. Nine lines were paid, and the tenth ended as unknown. Each later run was refused with `1/8 has paid this reference`, which was false.

## Cause

Every reference was trimmed, whether it was text or not. The bytes 9 and 10 are a tab and a line break, so those two references became the same.

## Fix

The statement's references are compared byte for byte again, and CL100 is mended another way. Trimming only those that read as text was tried first, and left [CL102](cl102-a-reference-from-an-earlier-file.md).

## Cost

None.

## Tests

`hexadecimal_references_are_told_apart_by_bytes_that_would_be_spaces`, in `crates/cli/tests/payouts.rs`, fails without the fix.
With the form that was tried first, three kinds of numbering were run again on real processes. Each paid 40 lines, and none in a second run.
