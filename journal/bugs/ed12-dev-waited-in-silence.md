# ED12. `kedge dev` waited in silence after its data was deleted

## How it showed

**Found by** an independent review.

An independent review deleted `data/` in the folder of a stopped `kedge dev`, and ran it again. It said that it was resuming, and then nothing.

## Cause

The five empty disks of a committee that has run rightly wait. The command waited for them without limit, and never asked why.

## Fix

It now fails with the words of `kedge bootstrap`, and says how to get a new ledger. Any other long wait says every few seconds what it is for.

## Cost

With one committee wiped, the command ends and stops the other nodes too.

## Tests

`dev_says_why_it_cannot_resume_a_ledger_whose_data_has_been_deleted`. Without the fix the command does not end.
`dev_says_what_it_waits_for_when_three_disks_of_a_committee_are_gone`.

## Review

An independent review read the fix, and found no working ledger that it refuses. It found that every other obstacle, such as three empty disks or a halt, still
left the command silent: each look lasted two seconds, and only a wait of five reports itself. That is mended, with the second test.
