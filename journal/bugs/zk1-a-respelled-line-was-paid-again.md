# ZK1, ZK7, CN22b, ZK4 and X9. A payout line was paid again after its file changed

## How it showed

**Found by** testers of the clients and of payout files. X9 was a known limit.

| Id | The second run had |
|---|---|
| ZK1 | A reference of over 16 bytes in other capitals, or rounded. Or both spellings in one file. |
| ZK7 | `Mon Jan 31`, saved as a date |
| CN22b | A month that a code page had garbled, and no `--run` |
| ZK4 | Another payer for a paid line |
| X9 | Another `--run` |

Each paid the line again, and exited 0.

## Cause

Lists of forms decided whether a reference could change, and whether two were alike. A run's payments with no line were looked for only at a payer that had lines to send, and other runs were not looked at.

## Fix

[No reference is classed or compared loosely any more.](../decisions/820-payout-files-with-no-classifier.md) A run is recorded beside each reference. Any other payment that may be a line's stops the file until the user says that the file is new. All payers are checked, and the payees show a payer that has left the file.

## Cost

New flags for a second file, for equal lines and for references that repeat. The decision has the rest, and the figures.

## Tests

- `a_respelled_line_is_not_paid_again_under_any_name_or_none`
- `a_run_pays_no_line_again_however_its_file_is_saved_or_edited`
- `a_line_is_not_paid_again_by_another_payer_once_its_first_has_left_the_file`
- `next_months_file_is_paid_once_it_names_the_run_before_it`
- `what_an_earlier_build_paid_in_a_run_is_known_as_paid`
