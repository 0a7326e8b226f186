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
