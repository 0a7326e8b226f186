# 083. One reader, and where an amount ends

## The problem

At 9ce1192c, `pay --stdin`, `pay --file` and the traces each had their own parser. The first kept the quotes of `1,2,1000,"rent"` and the second dropped them, so the line was paid twice.
Files with semicolons, tabs or UTF-16 were refused with a false message. `1,2,1250,50` paid 1250, and rows of JPY and EUR were paid alike.

## The reader

`kedge-text` decodes with `encoding_rs_io` and splits cells with `csv-core`. Settings, keys, certificates, traces, stdin and payouts all go through it.
`cli/pay/read/` turns its rows into payments, and asks the ledger nothing.

Its first form accepted blank cells past the header's last column. That was wrong: under `payer,payee,gross,amount,reference,note`, the row `1,2,1500,50,120000,jan,` would have paid 50.
Such cells are now accepted only if the last column is one that cannot be blank.

## Amounts

| Option | Result |
|---|---|
| Take only tabs, quoted CSV or JSON lines | No spreadsheet quotes numbers, so nearly every file that works today would be refused. |
| Refuse any unquoted field that follows the amount and begins with a digit | It refuses the manual's own `2027-01/e17`, every ISO date, and five random ids in eight. |
| **Refuse what a number's tail looks like** | Chosen. |

A tail is one to three digits, four digits that end in `00` (as databases print money), or digits and an exponent. A date and an id of eight hexadecimal digits are none. Quotes round either field settle it.

Two forms cannot be told from honest lines: other tails of four or more digits, as in `1250,4999`, and a row that leaves out a column *before* its amount. `--total` catches both, unless it was added up from the same misreading.
Both need a writer that puts decimals in a column of minor units, does not quote them, and also drops a column. On stdin the optional reference is that column.

## Currency

The ledger's money has no name, so even a file that is all JPY may be wrong. A currency column therefore needs `--currency`, and every row must match it.
Refusing only mixed files would have kept more scripts working, and would still have paid yen as cents.

## Files that are already paid

Each new refusal applies only to a line that is unpaid. The new reader also drops a no-break space round a reference, and quotes that follow a space, both of which 9ce1192c kept.
So a line carries its reference by strict CSV too, and a payment with those bytes and the same terms counts as its own.

The first form of this put the quotes back round the parsed text. Of 400 random files that 9ce1192c had paid, 29 were then not found whole, and `, "5"x"` was paid again. With the cell's own bytes, all 400 are found as paid.
