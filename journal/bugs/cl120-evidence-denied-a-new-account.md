# CL120. Evidence of a balance denied an account that had just been opened

## How it showed

**Found by** an independent tester, on real processes.

`kedge open 5000` said that the account was open, and `kedge evidence balance 5000` then said that it did not exist, five times of five. The API gave `no_such_account`, with no advice to try again. It succeeded 1.5 s later.

## Cause

An account that the newest anchored height lacked was said not to exist, with no look at the present.

## Fix

`Client::balance_evidence` then looks at the present. If the account is there, it waits for a later height, and ends as `not_yet` if its time runs out.

## Cost

To deny an account now takes one more read, which needs its shard to have a leader.

## Tests

`evidence_of_a_balance_waits_for_an_account_that_has_just_been_opened` fails without the fix.

## Review

An independent tester saw the test fail without the fix, and ran the first case again on real processes: the evidence came five times of five. It also came over HTTP, and for four accounts that were opened as their buckets moved.
An account that did not exist was denied within 0.1 s. While the main shard or the account's own had no majority, the call ended as `no_majority`, and denied nothing.
