# CO30. A shard that went back together with the main shard denied a final payment

## How it showed

**Found by** an independent review of [CO5](co5-co6-co12-five-old-disks-after-one-second.md).

The disks of the main shard and of one shard were put back together, as when the two share their machines. Another shard held a newer
anchor, so the main shard halted. The restored shard went on serving, with no alarm, and said that a final payment was never made.

## Cause

A main member answered a shard as soon as its committee had elected, before it had heard from the shards that could show its own disks to be
old. Its answer ended the shard's wait for good.

## Fix

A main member answers only once its own wait is over. Shards still answer at once, so nothing deadlocks. Until then the main member sends
its anchor as provisional. That still halts a shard with old disks, and tells five empty ones that they have run before. A main member
that has just been bootstrapped answers at once a shard that is as new, on the operator's word that nothing came before.

## Cost

After a loss of all power, a shard that stays down now holds up the other shards too, until it is back or the operator runs `kedge
last-resort serve` for the main shard. Before, they answered reads, and took orders until their unanchored blocks were full. No rule has both:
to the others, a silent shard that knows better looks just like one that is down. A shard in which a member stayed up is not affected.
- `committees_that_need_more_are_listed_and_the_rest_come_back` had a shard serve while the main shard's word could not be trusted. It is now `committees_that_need_more_are_listed_and_the_rest_go_on_once_those_are_back`.
  That a shard which needs nothing more comes back, and is not listed, is demanded by `a_shard_that_needs_more_is_listed_and_one_that_does_not_comes_back_meanwhile`.

## Review

A second independent review cut all power in the simulator at 60 moments of a first start and 60 of adding a shard, and the ledger always went on.
It read the changed tests, which are as strict wherever the new rule allows progress. The probe in `come_back_from_a_power_cut` was wrong to assume that the load
leaves its payer any money, and now tries one other payer. The exemption for a bootstrap was too wide, which is [CO31](co31-a-mistaken-bootstrap-starts-an-old-shard.md).

## Tests

- `a_shard_that_goes_back_together_with_the_main_shard_denies_no_final_payment`
- `a_main_shard_that_waits_still_shows_a_shard_that_its_disks_are_old_or_empty`
- Four tests, and two stories in `review/power.py`, required such a shard to go on alone. They now require that it waits, says what for,
  and goes on by itself. `a_shard_that_stays_up_takes_payments_while_the_main_shard_waits_for_another` and
  `a_shard_that_restarts_as_a_whole_waits_for_no_other_if_the_main_shard_serves` keep the cost narrow.
