# CL102. `kedge pay --file` takes a reference from an earlier file for one of its own

It came with [CL100](cl100-a-reference-with-spaces-round-it.md), and is what the first fix of [CL101](cl101-numbered-references-were-confused.md) left. The programs of 898926de pay every file below.

## How it showed

**Found by** an independent tester, on real processes, while testing CL101.

A file paid references 260 to 270, each written as 16 little-endian bytes in hexadecimal. A second file, with 1 to 5, was refused with `1/5 has paid this reference`, which was false.
That happened to three payers of three. After 270 to 280 it was paid. A reference of `090b` and zeros likewise stops a later `0b00` and zeros.

A file that had paid both 265 and 1 was refused too, once line 265 was taken out, though its line 1 was paid exactly as written.

No line was paid twice or skipped. But if an owner mends such a paid line by giving it another reference, it is paid again (not run).

## Cause

The command trimmed any reference in the statement that was not in the file, was valid UTF-8, and had zeros only at its end. Many numbers are: 265 is the bytes 9 and 1, a tab and then reference 1.
It then took the first payment under that name, even if a later one matched the line exactly.

## Fix

The statement's references are compared byte for byte again, and CL100 is mended another way.

## Cost

None.

## Tests

`a_hexadecimal_reference_is_not_taken_for_another_from_an_earlier_file`, in `crates/cli/tests/payouts.rs`, fails without the fix.
