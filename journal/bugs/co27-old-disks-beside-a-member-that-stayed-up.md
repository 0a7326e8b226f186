# CO27. Old disks beside a member that stayed up denied a final payment

## How it showed

**Found by** whom is not recorded.

One member is cut off from everybody, and keeps running. A payment becomes final without it. Its four colleagues are then put back to before
the payment, and can reach that member but not the main shard. The shard served, and denied the payment. It halted when it first heard from
the main shard.

## Cause

A member that restarted did not wait for other committees if a colleague still served, and a member that served never asked again. Both are
wrong when three or more disks are damaged at once, which is outside the fault model, and is what [the
wait](co5-co6-co12-five-old-disks-after-one-second.md) is for.

## Fix

[Rule 13](../../docs/internals/rejoining.md#the-rules). A member that takes a floor from a roll call in which three seats were not ready raises a *doubt*. Messages carry it, so it
arrives with the first vote, acknowledgement or confirmation that rests on that floor. Whoever hears of it stops serving, and asks the other
committees again. An answer names its question, so one that was on its way from before counts for nothing. A leader that resumes in the same
term first applies all that it had proposed.

The first idea was to have everybody who answers a roll call ask again. That is too wide, since one ordinary restart often ends by roll call. It
is also too narrow: two members that the old disks excuse answer no roll call, and would serve as soon as they were readmitted.

## Cost

A main shard now waits for a shard that is down if three of its members restart together, where it took all five. So does a shard for the main shard.
To the members, that looks just like the story above. One or two restarts at a time cost nothing, also with two seats excused. A named seat counts as one of
the three. If the other committees are up, the wait is one exchange with them. Each message between members has one more byte.

Any member that lies can raise doubts, and so keep its committee from serving until it is stopped. One check then settles them all, and that needs the other committees.

## Tests

`four_old_disks_beside_a_member_that_was_cut_off_deny_no_final_payment` was the expected failure. `rollback/stayed_up.rs` has the rest:

- `old_disks_beside_members_that_were_cut_off_serve_nobody`, in both kinds of committee, with and without the leader among them
- `members_that_answered_no_roll_call_do_not_serve_beside_old_disks`
- `a_leader_that_was_paused_does_not_go_on_with_old_disks`
- `the_word_to_stop_waiting_ends_one_wait_and_no_later_one`
- `committees_of_which_three_each_restart_under_load_do_not_wait_for_each_other`

Two tests demanded that a committee go on if any one member stayed up. Each became two: one demands progress if any three stay up, and one demands that
the committee otherwise waits, says what for, and goes on by itself. The simulator's siege takes the same exception.

## Review

An independent review read the rule for deadlocks, and for doubts that need no restart, and found neither. It restarted three or four followers under load 36 times,
and each time the leader resumed in its term with no promise broken. It added `one_check_settles_all_that_a_liar_has_raised_once_it_is_stopped`.

The tests that replaced the two are as strict as the rule allows. The siege's exception was wider than that, since it also excused a wait beside a member that still
served. It now holds only while none does.

It broke the fix in one case, [CO47](co47-a-doubt-settled-before-the-log-came.md).
