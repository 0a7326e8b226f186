# ZC2, ZW1, ZW2. Repeats kept slow links full after their cause had gone

**Found by** two testers, who limited real links with `tc`.

## How it showed

| Id | After | Before the fix | With it |
|---|---|---|---|
| ZC2 | A stall of the main shard for 8 s, with the store down | A minute later the links carried 10 of 10 Mbit/s, and a payment got 504. | 4.8 Mbit/s, and final in 1.0 s |
| ZW1 | 20 s of congestion | Two minutes later the same, and proofs were sent again 208 times in 20 s. | 3.5 Mbit/s, final in 0.5 s, and none sent again |
| ZW2 | A restart behind 2 Mbit/s | The member was not healthy after 91 s and 22 MB. | Healthy after 12 s and 3 MB |

Each figure is from one run of the tester's script, on four shared cores.

## Cause

A sender could not tell a slow link from a silent peer. It sent the same bytes again, to the same peer and to others, behind the first copy. That made the next message late too. The links dropped copies of only four kinds of answer.

## Fix

[The decision](../decisions/806-links-carry-nothing-twice.md) has the design. In short, no link carries a long message twice at once, needless ones are withdrawn, and nobody is late while its link still delivers. A main member writes a deposit once. A leader sends a follower's window again only once the old one has drained.

## Cost

A long message takes one uncontended lock at each end of its queue. A busy bulk link asks the kernel a question every 30 to 80 ms. A verifier whose link alone is slow is replaced after four times the other's wait, where a fixed time was enough. Speed was not measured.

## Tests

- In the simulator, at 80% of the links: `whole_proofs_flood_no_link_after_a_congestion`, `preloaded_segments_flood_no_link_after_a_congestion`, `deposits_flood_no_link_after_the_main_shard_has_stalled`, `a_member_that_restarts_behind_a_narrow_link_is_sent_its_entries_once`
- `a_slow_link_carries_a_deposit_once_and_not_at_all_once_it_is_needless`, `a_main_member_writes_a_deposit_once_however_often_it_comes`
- `a_member_that_restarts_behind_a_slow_link_is_sent_each_entry_once`, `a_window_that_has_lost_an_append_on_a_slow_link_is_sent_again_only_once`
