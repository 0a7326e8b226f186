# SS1. A sound shard that is down during another's last resort changes its newest ids

**Found by** reading the fix of [K17](k17-a-lost-id-after-a-move.md) against the promise that no earlier id changes.

## How it shows

A bucket moves from shard 1 to shard 0, in a block that shard 0 then loses. Shard 1 acknowledges a payment, and stops before that is final. The operator runs `kedge last-resort start` on shard 0. Shard 1 comes back with all that it had, and the payment `2001-0` becomes final. But its statement now calls it `2001-0-e3`, and a read of `2001-0` gets 404. A resend gives either id, by whether the teller has read the new roster. A rebuild does the same only if it cannot replay shard 1 from the object store either.

## Why

Only shard 1 knows which buckets it had handed to shard 0. So [the loss names all of its buckets](../decisions/442-the-buckets-of-a-silent-shard.md), and their ids get the new ending from shard 1's last final block on. That includes the blocks which it had only acknowledged.

No id names two transfers, and no money is affected. The command warns, and a payment's key still finds it.

## Fix

The 404 is a wrong answer, and a caller that believes it pays again. So a loss now names only buckets that are known to have been on their way. See [decision 722](../decisions/722-a-loss-guesses-no-bucket.md).

`test_a_payment_keeps_its_id_though_its_shard_is_down_while_a_loss_is_noted` has the case with a store, and that without.
