# K109. False pulls that kept coming lifted a channel's limit

## How it showed

**Found by** an earlier review of lying members.

With the destination down, 200 receipts waited in a channel whose limit was 8.

## Cause

A source took any one member's word for what its shard had credited, for ever.

## Fix

It takes that word no further once the destination has proved no credit for three of its intervals between proofs, in which eight of the source's own blocks became final.

## Cost

A liar still gains those 6 s, or up to 30 s in the largest ledger, with each leader of the source. A destination that has made nothing final for that long is busy at the limit, until its next proof.

## Tests

`false_pulls_that_keep_coming_do_not_lift_the_limit_of_a_channel`
