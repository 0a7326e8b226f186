# A declined entry's leg was said to have no such payee

## How it showed

**Found by** a tester.

`kedge payment` said `returned: no such payee` of a leg whose payee was sound. A later step had declined its entry.

## Cause

No record says why money has come back, and the words were from before entries.

## Fix

For an entry's leg, the command says that the entry was not made or the payee did not take it. `GET /v1/transfers/{id}` has the reason.

A plain payment keeps the released words, which scripts can match. As in a decline, "no such payee" covers one that is closed. It is also said of one that is at its ceiling, which is still inexact.

## Test

`test_each_leg_of_an_entry_has_evidence_of_its_debit_and_its_end`
