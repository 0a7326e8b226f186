# TF1: with a retention, one dead member stopped payout files

- **Found by:** an independent test of the fix of U9.
- **How it showed:** All five members had one retention, and one was down. Reads of pruned history timed out, and so did payout files, which begin with such a read.
- **Cause:** A client does without a silent member only on a colleague's word that it keeps no more. Members learnt each other's retentions only from level 4 on, and forgot them at a restart.
- **Fix:** `Keepers` notes them on the disk. Before level 4 it asks whether each colleague has given up what this member has pruned, with a message that earlier builds answer too. The teller's own reads of a pruned block waited for every member. Once three have pruned it and the rest are silent or unable, the teller now asks one of the three for the same word.
- **Cost:** One more small file. Before level 4, a member that went down before the first pruning, or while it was behind, is still waited for. So is any member, in a search for a key from before the window, since its index may have what the others have lost. The teller's search does without one such member, and not without two.
- **Test:** `members_know_whether_a_dead_colleague_keeps_more_at_any_level_and_after_a_restart`, `silent_members_are_done_without_only_if_a_majority_has_pruned_and_none_keeps_more`. `below_level_4_members_know_whether_a_colleague_that_died_before_any_pruning_keeps_more` and `a_search_for_a_pruned_key_ends_while_two_members_are_down` are expected to fail.
