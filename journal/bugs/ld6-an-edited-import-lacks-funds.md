# LD6. A killed import could not be finished after a name was corrected

## How it showed

**Found by** an independent test of earlier tests' leads.

The issuer had just the file's total. Every later run said that it could pay nothing.

## Cause

The money was in the till of the old name's bucket. Tills were emptied only at the end of a run, which the check of funds never let begin.

## Fix

If the issuer alone has too little, the check also counts what tills have beyond their need. The run then begins by emptying them.

## Tests

`an_import_finds_its_issuers_money_in_the_tills_of_lines_that_it_no_longer_has`
