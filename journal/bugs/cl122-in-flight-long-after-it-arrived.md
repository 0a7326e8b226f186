# CL122. The API said that `in_flight` money is between shards, though it may have arrived

## How it showed

**Found by** an independent tester, on real processes.

One payment between shards was credited, and another was returned. `GetPayment` said so. `Cancel` then said `in_flight` of both, which the API's reference defined as "the money is between shards".

## Cause

`Cancel` asks only the payer's shard, as does a `Pay` that does not wait for the credit. That is meant: its answer must not depend on the payee's shard. The definition claimed more than such a call knows.
The advice for that state was right, which is not to ship, and to ask `GetPayment`.

## Fix

The reference, for gRPC and HTTP, and [the guide](../../docs/integrating/paying-by-nonce.md) say which calls follow the money. No answer has changed.

## Cost

None.

## Tests

None, since only documents changed.

## Review

An independent tester ran the case again. `Cancel` said `in_flight` of a credited and of a returned payment between shards, and `GetPayment` told which was which, as the documents now say.
