# ED12. `kedge dev` waited in silence after its data was deleted

## How it showed

An independent review deleted `data/` in the folder of a stopped `kedge dev`, and ran it again. It said that it was resuming, and then nothing.

## Cause

The five empty disks of a committee that has run rightly wait. The command waited for them without limit, and never asked why.

## Fix

It now fails with the words of `kedge bootstrap`, and says how to get a new ledger.

## Cost

None.

## Tests

`dev_says_why_it_cannot_resume_a_ledger_whose_data_has_been_deleted`. Without the fix the command does not end.
