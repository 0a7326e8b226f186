# LI85. Payments stop if no member with room reaches two others with room

**This bug is open.**

## How it showed

**Found by** an independent tester. It was then reproduced in the simulator.

Two members of a shard were short of disk. Of the three with room, one was cut off from the other two, one of which led. The shard refused orders for the two minutes of the run, though three running members had room.
In the main shard the same faults kept anything from becoming final. Nothing is lost.

If that member is cut off from the leader alone, the lead moves once, to the follower that reaches both, and payments go on.

## Cause

A leader takes new work only if it has room itself, and hears two followers that have. Here only the short members reach all three, and a short leader takes no new work. So no choice of leader helps.

## What was tried

A short member would have to lead new work, or to relay the log between its colleagues. The relay is a change of protocol, and was not built.

The first was built: a short leader took work while three followers had room. The expected failure then passed, but three other tests failed.
Among them was `a_leader_whose_disk_fills_under_load_transfers_and_leaves_no_payment_unknown`, a far more common fault. A short leader also spends the reserve that is kept for acknowledged work. So it was taken out.

Mend a link, or make room.

## Cost

None.

## Tests

- `payments_go_on_though_only_short_members_reach_the_third_member_with_room` is expected to fail.
- `a_leader_that_reaches_one_follower_with_room_makes_way_for_one_that_reaches_two`
