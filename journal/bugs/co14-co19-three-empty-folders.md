# CO14, CO19. Three empty folders went on with no alarm, and overwrote the true disks

## How it showed

**Found by** an independent review of 38db579 (CO14). Who found CO19 is not recorded.

A payment was on A, B and C, which restarted before their volumes were mounted. The shard went on from the logs of D and E, which lagged. When the volumes
were mounted, the new term overwrote the three true logs (CO14).

The first fix kept its mark in memory. A wiped member that restarted while it refilled then looked like an old disk, and the same loss followed (CO19).

## Cause

A roll call that heard all five ended, however many of them were empty. That is past the limit of two damaged seats, but each member can see it.

## Fix

A member says in its answers whether it is *wiped:* its disk began empty, and it has not been ready since. A call that finds a term, and three wiped seats
that are not excused, does not end, and raises an alarm ([rule 8](../../docs/internals/rejoining.md#the-rules)). An empty log will not do as the sign, because a new committee has three until its first commit.

The mark is the ballot's vote. Every start spends the vote, so nothing read that field. A wiped disk now leaves it empty, and any other always fills it.
The write that brings the log to its floor takes the mark off, so this needs no further sync and no new format.

## Cost

One byte in each answer to a roll call. A new machine that has never been ready counts as wiped, so three seats that are new or wiped at once need a true disk, or the last resort.
The random schedules allow that only in this case, and only once every member that is not ready has waited and said why.

## Tests

- `three_empty_disks_do_not_go_on_from_two_that_lag`, `three_empty_disks_that_have_the_word_do_not_overwrite_the_other_two`
- `three_empty_disks_wait_for_the_last_resort_which_goes_on_from_the_best_log`
- `a_wiped_member_that_restarts_while_it_refills_still_counts_as_wiped`, `members_that_have_refilled_do_not_count_as_wiped_after_a_loss_of_power`

## Review

An independent review found two more ways past rule 8: a log that is dropped with its checkpoints, and five wiped disks of which one knows a term
([CO36 and CO39](co36-co39-wiped-disks-that-did-not-count.md)). The schedules also counted an old disk as wiped when they allowed the last resort. They now count only
disks on which no member was ever ready.
Seed 108220 showed that the schedules demanded the alarm of members that were ready, and so held no roll call. They now demand it of all the others.

A second review agreed that the test was wrong: a ready member has no answers to count, so it could never have given the alarm. The caps on the last resort divided the
forced roll calls by three or five, which could count too few. They now count the seeds that needed it.
