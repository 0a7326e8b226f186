# 481. Runs, instead of guesses at spreadsheets

## The problem

A payout's line was known by a cell that spreadsheets rewrite. About 600 lines guessed the rewrites, and 9 of 262 were still paid again after an edit ([K14](../bugs/cn3-a-respelled-reference-was-paid-again.md)). More guesses refused right files.

## The design

The code now only asks whether a spreadsheet can take the reference for a value. Such a line needs `--run NAME`, is paid under the reference `run/NAME`, and is known by its payee and amount. While a payment of the run has no line, nothing more is sent, which catches an edit of any of its cells.

| Question | Options | Choice |
|---|---|---|
| What the payee sees | A hash of the run and the cell, or the run's name | The name. A hash could only say that the cell had changed, which is expected. |
| Two lines with one payee and amount | Refuse them, or count them | Refusing was built first, and failed six tests whose files are ordinary. They are counted, and need `--total`, which tells them from two copies of a line. |
| Values that were paid with no run | Keep the guesses, doubt lines that share a term, or doubt all of a run's lines | All, until the user confirms a nonce, as after pruning. It costs one check after an upgrade, and leaves no spelling to miss. |

LibreOffice resaved 146 references in 12 languages, and changed 34. The first rule missed four of those: a day of the week before a date in two languages, `S/ 5`, and the Polish for true. It has them now. Then 1858dafc paid the 31 that fit, and this build was given each resaved form in 156 files, with and without edits and a run. Only the formula `=A1`, which had become a word, got through after an edit of both terms. So a paid formula now puts every new line in doubt.

The guesses about text stay: case, accents, spaces and code pages. A run would cover those too, but every reference with an accent would then need one.

## A last line with no line break

Google Sheets writes none, so all its exports were refused. Only the last cell can be cut unnoticed. That does no harm if it is quoted or ignored, and a control total vouches for an amount. Nothing vouches for a reference, which is the last column of the guide's own layout.

So with a total the line is paid, and a later line is held back if a payment on its terms has the start of its reference. The first form of that rule refused `n100` after `n10`. Now the payment must also be the last on its terms, or follow a paid line of the same file, or the file must have one line.

## Long references

ISO 20022 allows 35 characters, and the ledger has 16 bytes. A longer text is paid under its hash, which needs no new format. It must be ASCII, because a hash would hide a wrong code page.

## True and false

No form tells a word for true or false from another word, so these are listed. The first list had 28 words, and a line with the reference `tõene` was paid again once it had been resaved and edited. The list is now made from all 273 locales of LibreOffice, and has 254 words. They are compared in capitals, since `YANLIŞ` does not lower to `yanlış`. The price is that a few ordinary words, such as `sand` and `Vera`, need `--run`. Asking that of every reference of one word would need no list, and would refuse `rent`.
