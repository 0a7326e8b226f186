# YC1. A restore gave back an opt-in, and a limit that had been lowered

**Found by** a tester of the operator's tools, at 594fa110. An earlier one had seen the limit.

## How it showed

An account opted out of remote debits after the backup, and was opted in again. The restored account had the right, and no list named it. A lowered limit or `min` came back unlisted too.

## Cause

The changes that give a right were a list, which lacked the opt-in. Limits were passed over because the money that they move is lost with the payments.

## Fix

The list is a match over every kind of change. An account gets the lowest limit that it has had since the backup, and keeps what it was lent, so no money moves. `restricted.csv` lists both.

## Cost

The operator raises such a limit while the lost payments are made again, as with a freeze.

## Tests

`an_opt_out_stands_though_it_was_undone` and `a_lowered_limit_stands_whoever_lends_and_though_it_was_raised_again`
