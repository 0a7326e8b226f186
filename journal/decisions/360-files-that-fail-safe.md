# Files that fail safe

The checks of files listed what spreadsheets write, and compared a row with other rows. After round trips through LibreOffice in three languages, 53 of 262 changed references were paid again.

| Option | Result |
|---|---|
| Add the missing forms to the list | Not built. Each search had found more. |
| List what spreadsheets keep, and hold back any line with the terms of a payment that nothing tells from it | Chosen. Its first form paid 4 of the 262 again, from `=A1` and `1:30.5`. |
| Hold back a known respelling whatever its payee and amount | It refused a right file in an existing test. One of the two must now agree. |
| Refuse every name that looks like a date | Not built, since it refuses first imports. The tills' statements show what earlier imports gave, so the rule for payouts serves there too. |
| Use that rule for round long numbers too | It refused a sequence of card numbers with equal balances. Their neighbours are looked up instead. |

One wrong guess was that two dates in different forms are always doubtful. That refused `2/28/2027` after `2027-01-31`, so dates that cannot be the same are now apart. That in turn let `2027.10` pass as `2027.1`, so a number never counts as such a date.

Names still rest on lists in part: month names in seven languages, and the spellings of a whole number. A balance and a limit of four digits, as in `1250,4999`, are taken as two amounts.
