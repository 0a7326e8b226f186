# ZC1. Silence made a main member healthy without its deposits

**Found by** a tester, with links of 10 Mbit/s. Another reproduced it with 100 ms for each read of a spool.

## How it showed

During an outage of the store, three main members got new disks, one at a time. `kedge wait` returned 8 s after each start, while the member held 0 of 10 MB. A shard that was then lost could not be rebuilt: "block 20 of shard 0 is final, and the object store cannot give it".

## Cause

The comparison counted a colleague as gone after six unanswered requests, which took 6 s. Four answers of 4 MiB took 13 s. So all four counted as gone while their answers were arriving. Each repeated request brought another copy too.

## Fix

A main member is healthy only once three colleagues have shown all that they keep. No timeout stands in for one, and its status names those that are missing. A request is not repeated while bytes arrive. [The decision](../decisions/805-silence.md) lists every other place that waits, of which four were mended too.

## YD1, the rest of it

The first fix still gave the fourth colleague up after six seconds. A tester gave two members new disks at once, and the third keeper a slow disk. Each new disk counted the other's empty spool among its three, and final payments were lost again. Now the fourth is given up only once its seat is excused.

A new disk also says that it is unfilled, by a last answer that points back to the place that was asked for. A member that hears that needs all four colleagues. This takes no new format. An earlier build asks again at once, until that disk is filled.

That left a second disk that was old, or was new and had restarted before it was filled, while the third keeper was down and excused. The wrong guess was that such a disk had to be recognised. Nothing shows it, so now every member says that it is unfilled from its start, or from a find of damage, until its own comparison has ended.

While the store works, a disk that is not known to have lost anything ends that on three answers. Otherwise leftover deposits would keep four members from health after a power cut, for as long as the fifth was dead. The shards then store their own blocks.

## Cost

During an outage, a main member that starts beside a silent colleague is not healthy until that is excused. A main member that starts while two colleagues are down votes and serves, but is not healthy until one of them is back. Nor are two that start together during an outage while a third is down, until that or the store is back.

## Tests

`two_old_main_disks_do_not_vouch_for_each_other_while_a_keeper_is_down_and_excused`, `main_members_that_start_together_without_the_fifth_are_healthy_once_the_store_is_back`, `two_new_main_disks_do_not_vouch_for_each_other_while_a_keeper_is_down_and_excused`, `two_new_main_disks_do_not_vouch_for_each_other_while_a_keeper_is_slow`, `a_main_member_that_is_down_keeps_no_colleague_from_health_during_an_outage`, `a_main_member_on_a_slow_link_is_not_healthy_before_it_has_the_deposits`, `a_main_member_beside_slow_disks_is_not_healthy_before_it_has_the_deposits`, `a_main_member_that_starts_is_not_healthy_while_two_colleagues_are_silent_and_says_which`, `main_members_that_are_slow_to_answer_leave_no_final_block_with_one_copy`, `a_rebuild_that_lacks_a_block_names_the_silent_main_member_that_may_keep_it`, `nodes_that_do_not_answer_do_not_show_that_there_is_no_store`
