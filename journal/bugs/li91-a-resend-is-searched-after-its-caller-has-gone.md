# LI91. A resend is searched to its end after its caller has timed out

**Found by** the fix of [LI90](li90-resends-of-a-moved-batch-pile-up.md), and shown by an independent tester, on real processes. It has since been fixed, as [K64](k64-a-resend-whose-caller-has-gone.md). No answer is wrong, but D70 is broken. It is older than that fix.

## How it showed

An account paid 691 orders, each in a block of its own. They were sent again as one batch, with a timeout of 20 ms. The call ended after 40 to 50 ms, and the shard read 676 blocks for it, three times out of three.
With a timeout of 10 s, the same call read 691 blocks and took 0.9 s.

Such resends were then sent for ten seconds, one at a time, with a timeout of 100 ms. After the last had ended, the leader still held 7 searches with 4,837 orders, and read 577 more blocks in 0.8 s.
With 1,500 orders in 375 blocks, it held 10 searches with 15,000 orders. Another payer with the same token waited 0.1 s at most.
A slower disk was not tried. There the orders could fill their token's share of `gateway.orders`, as in LI90.

## Cause

A member drops a question when the way back for its answer has closed. Submissions travel on an `Exchange`, which a front door or a Rust client shares among its calls, and which stays open.
A submission on it has no deadline, and no message withdraws one.

## Fix

None was built. It takes such a deadline or message, which is a change of the protocol.

## Tests

`a_leader_hears_when_the_caller_of_a_resend_has_timed_out` is expected to fail. Its stand-in for a leader keeps the call, and looks at the sign by which a member drops a question.
