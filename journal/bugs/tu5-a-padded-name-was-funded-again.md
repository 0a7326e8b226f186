# TU5. A name that became an ordinary one was funded again

## How it showed

**Found by** an independent test of clients and files. LibreOffice saved `004711.00` as `4711`, and both accounts got 12,050 with exit 0. So did a number that was padded to over 20 digits, a date that became its serial number, and `5-2` as `05.lut`.

## Cause

Only the new name was judged. A whole number was looked up in a list of spellings, and a word counted as a month only in seven languages.

## Fix

An import funds names that a spreadsheet can take for values from tills of their own. Any new name that a value can be written as is compared with what those tills gave. See [decision 361](../decisions/361-tills-for-frail-names.md), which has the cost.

An account that 249b0461 funded has no such mark, and only a hash of its name. So once a currency has had an import, the usual spellings of each new name's value are looked up: padded decimals, the dates of a serial number or a month, and the words for true and false. The line is refused if such an account is left out of the file and began with the same balance. That costs about 50 more lookups for each new number.

## What is left

A spelling that is not guessed is funded again. On a ledger where 249b0461 had imported eight such names, six respellings were refused. `4714.000000` as `4714`, and `2027-03` as `III.27`, were funded again. The hash of such a name looks like that of any other, so a rule without guesses would refuse each new numbered customer who has an earlier one's balance.

## Tests

`a_name_that_is_a_value_is_not_funded_again_as_an_ordinary_one` and `whatever_a_value_is_written_as_is_compared_with_the_names_that_are_values`. For the accounts of 249b0461, `a_name_that_an_ordinary_till_funded_is_not_funded_again_as_its_value`.

`a_rare_spelling_that_an_ordinary_till_funded_is_not_funded_again_as_its_value` is expected to fail.
