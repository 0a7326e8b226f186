# CL6. A stray quote hid the rest of a file of payouts

## How it showed

**Found by** an independent review of 38db579.

A name of `"Jo` in an ignored column made `kedge pay --file` pay one line of three, say that none was left, and exit 0.

## Cause

The CSV reader takes all that follows an open quote as one field.

## Fix

A record or a header with a line break in it is a bad line, so nothing is sent. The check comes before fields are trimmed.
Our first fix checked afterwards, and missed a quote that ends its line and swallows just the last payout.

## Cost

An address of several lines is refused too, even in an ignored column. Two stray quotes look just the same.

## Tests

`a_stray_quote_does_not_hide_the_lines_after_it`

## Review

An independent review found that a file that is cut short was paid, and then paid again. That is [CL26](cl26-a-last-line-cut-short.md).
