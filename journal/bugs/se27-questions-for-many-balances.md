# SE27. Questions for many balances cost far more than they were charged

## How it showed

**Found by** whom is not recorded.

A `read` token asked 12,000 questions for 4,096 balances each, while reads were paced slowly. The node grew by 946 MiB, where the token's pages are 192 MiB. It now grows by 184.
With only 2,000 questions and a quicker pace it grew by 306 MiB, and now by 110.

## Cause

An account's number can be one byte on the wire. A waiting question held it twice, in eight bytes each, and was charged for the one.
A reply was charged only once it was on its way. Before that it waited for its turn behind all its token's questions, and any number could wait so.

## Fix

A question is kept once, and charged for its size in memory. So is one that a front door passes on. A read keeps its place among its token's 64 until its reply has had its turn,
and a reply is charged while it waits, in JSON too.

## Cost

A token can have about 4,000 of the largest questions waiting at a node, and not 12,288. A front door works on about 720 of them, and not 768.

## Tests

`a_question_for_many_balances_is_charged_for_its_size_in_memory` and `long_replies_do_not_pile_up_while_they_wait_for_their_turn`. No test shows the front door's charges.

## Review

An independent review read the fix for calls that it might refuse after they have had an effect, and found none. It ran the tests, but did not take the fix out again.
