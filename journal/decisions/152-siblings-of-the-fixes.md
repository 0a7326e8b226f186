# 152. The siblings of the fixes for money and keys

A tester who wrote none of the fixes in 083 to 085 and 093 to 098 tried their neighbours as a user, at 75a1766d.

## What held

A paid file was saved again in 67 ways. A dry run of each either refused it or found nothing to send. Statements, their CSV and the teller refused another account's cursor. The teller refused decimals, numbers, a currency and repeated fields. `retention` refused units and thousands marks.

## What did not

| Mistake | What happened | Now |
|---|---|---|
| `1250,500000`, as `%f` prints with a decimal comma | 1250 was paid. | Cents that are padded with any number of zeros are refused. |
| A saved public key was given to `key show`, `teller init` or Python's `Key.load` | It served as a secret, so anybody could spend from accounts opened for the result. | The commands refuse a valid public key in a file that others can read, or that ends in `.pub`. Python refuses that ending. |
| `teller token --accounts 1,000-1,999` | The token covered accounts 0, 1 and 999. | A comma that could be a thousands mark is refused. |
| `teller init` with no certificate in the folder | It overwrote `tls.key`. | It is refused. |
| `teller.toml` in UTF-16, or a certificate with a byte order mark | They were refused, the second as "peer sent no certificates". | They go through `kedge-text`. |

Refusing every secret that is a valid public key would lock out one old key in sixteen. For the same reason Python does not go by the mode: a running wallet's key may be mounted readable.

## `1,2,1250,4999`

This row cannot be told from an honest one. It has the same bytes as a payment of 1250 for invoice 4999, so a rule must refuse both or neither. Its neighbours prove nothing, since a whole file can be written either way. Refusing both would stop every unquoted file of invoice numbers, for a writer that puts hundredths of a cent in a column of minor units and also drops a column. So it stays a known issue. The rule for padded cents costs one six-digit invoice number in 10,000.

`1250,-` is still read as 1250. No part of it is cut off, and a dash is a common empty note.
