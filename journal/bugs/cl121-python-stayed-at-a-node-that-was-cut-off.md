# CL121. Python never left a node that could not reach the payee's shard

## How it showed

**Found by** an independent tester, on real processes.

One follower lost its links to another shard. A client at that node raised `Pending` for each payment to that shard, and for each resend, in seven calls of seven. The payments had been credited at once, as any other node said.

## Cause

The client went on to another node only after a failure. An answer that fell short of `wait_for` was none, so it asked the same node again.

## Fix

It goes on to the next node after such an answer too.

## Cost

A payment that takes over 2 s now goes from node to node. It can so meet a silent one, which costs up to 4 s.

## Tests

`test_a_payment_is_followed_elsewhere_if_one_node_cannot_see_its_credit` fails without the fix. It cuts no link, but has one node give the answers that such a node gives.

## Review

An independent tester saw the test fail without the fix, and ran the first case again with the links cut. At three doors of three the payment was `credited` after 2.2 s, and the client then stayed at its new node.

The cost was measured with a quarter of the nodes paused, and credits that took 3 to 6 s. With a timeout of 30 s, the slowest of 12 payments took 8.2 s, and the fastest 4.9 s.
With a timeout of 6 s, three of 12 ended `Pending`, and none did with the old client.
