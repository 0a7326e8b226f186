# K20. A lost payment was called credited when its twin arrived

## How it showed

**Found by** the review in decision 234, and reproduced by an independent test of losses.

A rebuild lost a payment that a command waited for. Another command paid the same with that nonce. Both exited 0, and the payee was paid once.

## Cause

The pipeline took an arrival with its ticket and its transfer as proof of finality. A rebuilt shard uses both again.

## Fix

An arrival is held until the committee that acknowledged the order calls it final. If another committee answers, the order ends as unknown.

## Cost

A credit is not reported while the payer's shard is out of reach, unless its finality had been heard.

## Tests

- `an_arrival_counts_only_once_the_committee_that_acknowledged_the_order_calls_it_final`
