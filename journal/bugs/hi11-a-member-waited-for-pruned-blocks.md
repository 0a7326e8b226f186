# HI11 and RV8: members waited for blocks that a retention had deleted

- **Found by:** independent tests of history and of recovery.
- **How it showed:** Once a retention was raised, an old disk, an empty disk or a rebuilt committee never became healthy.
- **Cause:** A member learnt what was pruned only from its own retention, or from all four colleagues.
- **Fix:** What all five words in the store have pruned, or three call deleted, is pruned at every member. Each repeats it in its own word.
- **Cost:** A member cannot get back blocks that all five have pruned and the store has not yet deleted.
- **Test:** `an_old_disk_and_an_empty_one_learn_what_was_pruned_before_the_retention_was_raised`. The rebuilt committee was tried only on real processes.
