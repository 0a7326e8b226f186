# CO27. Old disks beside a member that stayed up can deny a final payment

**This bug is open.**

## How it showed

One member is cut off from everybody, and keeps running. A payment becomes final without it. Its four colleagues are then put back to before
the payment, and can reach that member but not the main shard. The shard serves, and denies the payment. It halts when it first hears from
the main shard.

## Cause

A member that restarts does not wait for other committees if a colleague still serves. That keeps the cost of [the
wait](bug-co5-co6-co12-five-old-disks-after-one-second.md) narrow, and it is wrong only when three or more disks are damaged at once, which
is outside the fault model.

## What was tried

This was reasoned through, and not built. To its members, the story looks like one in which four restart on current disks while the main
shard is down, so a fix must stop that too. A member would have to stop serving, and ask again, whenever its committee had been without
three ready members. Then any three main members that restart together would stop all finality while one shard is down, and P12 would hold
in far fewer cases.

## Cost

The runbook forbids putting back three disks of a committee.

## Review

An independent review read this, and agrees that a fix must give up that test. It would let a colleague's service count only for a member
that rejoined through a leader, and have every member that answers a roll call which then ends ask the other committees again. It was not built.

## Tests

`four_old_disks_beside_a_member_that_was_cut_off_deny_no_final_payment` is expected to fail.
`a_shard_of_which_any_one_member_stays_up_does_not_wait_for_the_main_shard` is what a fix would give up.
