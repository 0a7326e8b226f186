# 612. A refund that did not fit was not counted

## The problem

One of 600 fresh simulator seeds, 50301 at be00bcbd, refunded 15 of a payment of 8. The code that did so is as it was at 1858dafc.

A teller adds up a leg's refunds in order, and leaves out those that have come back. It took a refund that was larger than what was left for a false claim by a payee that signs for itself, and did not count it.
But a teller can count a refund that is in flight and then comes back. Another teller sees the return, and rightly refunds the whole leg. The first one reads that refund, finds it too large, passes over it, and pays what it thinks is left.

## The decision

Before a teller passes over a refund as too large, it asks again whether those that it has counted have come back. Their returns came before that refund was written, so it now sees them.

Letting such a refund use up whatever is left would need no further read. But the teller would then refuse refunds that fit, and deny a true refund in the leg's list.

## What is left

If the payer's shard is rebuilt, it can lack a return for a moment after one teller has seen it. The same sum could go wrong then. That was reasoned, and not reproduced.
