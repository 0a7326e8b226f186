# K68, TD2. A moved account could not pay by key while its former shard was stopped

## How it showed

**Found by** a review of the known issues (K68), and an independent check of the promises (TD2). **Both are open.**

Such payments get 503. The manual's remedy, to bring back two members of that shard, failed if they had restarted (TD2).

## Cause

Keys stay where they were used. A restarted member answered for none until a majority had confirmed its roster, told it the key window, and committed its log again.

## The attempt at TD2

A member that was not ready was made to answer for a stay that has ended, from its archive alone, if that had the hand-over. It searched every key on its disk. That failed twice:

- On real processes the payment still got 503. A restarted node serves nobody until two colleagues have confirmed its roster, or it might serve a revoked token. Three main members could confirm it instead.
- The simulator's storm of keys stopped with `P11: shard-0-0 answers early`. A member with an old disk is promised to catch up before it answers, and two members alone cannot tell that their disks are not old. So any fix of TD2 needs an exception to P11.

It was taken out again. The manual now asks for three members once they have restarted.

A checkpoint after each hand-over was rejected. During a long rebalance all five members would write them all the time, and keep almost no log.

## K68

With no member of the former shard up, the payment must wait. If the key was cancelled or declined there, the accounts that were handed over are the same as if it was never sent, and it must pay in only one case. Only carrying a bucket's keys along would mend that. A week's keys are about 15 million rows for each bucket at 100,000 payments a second, and the index cannot list them by bucket. That was not attempted.

## Tests

`two_restarted_members_of_a_former_shard_answer_for_its_keys` and `an_account_pays_by_key_while_the_shard_that_it_has_left_is_stopped` are expected to fail.
