# ST66. One member that has pruned ends a read that the others could answer

## How it showed

**Found by** an independent tester, on real processes, and repeated by another.

Two of five healthy members had a retention, and three kept everything. `kedge follow --from 0`, `kedge statement`, `kedge payment` and a second run of `kedge pay --file`
were each refused in 4 to 14 of 20 tries, as no longer kept. The other tries succeeded. With no retention, none of 80 was refused.

Nothing is lost or paid twice. But a reader that goes on from the cursor in the refusal passes over blocks that it could have had.

## Cause

`Access::persist` ended at the first refusal that has no `retry_after`, and `Pruned` and `NotKept` have none. They speak only for the member that was asked.
A pipeline likewise took the word of the payee's leader that an arrival was not kept.

## Fix

Either refusal now has the next member asked, as a lone denial does in [CL27](cl27-one-member-denies.md), until three members have given one. The cursor is the earliest of theirs.
A pipeline that is told by a leader that an arrival is not kept asks that committee in the same way.

Three is the number that can answer while two are down. It is also the number of retentions that must have passed a block before it has fewer than three copies.
So a block that only one or two members still keep can be refused or shown, by who is asked first.

Once one member has refused a search so, a silent member is given 300 ms before the next is asked, and not a second.

## Cost

A refusal takes three questions, one after another, where it took one, or two in a checked read. Each paused member that is met adds 300 ms, or the 2 s
in which a download notices silence. These times are from the code, and were not measured. While fewer than three members answer, a read of pruned history ends as
unreachable at its timeout, and not at once as pruned. So does a checked read of a record, if only three answer and just one of them keeps it, since that needs a second member's word.
A call that needs many refusals paid for a silent member each time, and could time out ([CL108](cl108-pruned-answers-beside-a-silent-member.md), since fixed). No message or format has changed.

## Tests

In `crates/cli/tests/retention.rs`:

- `what_three_members_keep_is_not_refused_on_the_word_of_a_fourth`
- `an_arrival_that_three_members_keep_is_not_refused_on_the_word_of_their_leader`
- `what_all_have_pruned_is_refused_while_two_members_are_paused_or_down`, which guards what the fix could have broken

In the client, `three_members_must_have_pruned_and_the_cursor_skips_nothing_that_one_of_them_keeps`.

The tester's case, with two members that prune, was run again: none of its 80 tries was refused.

An independent tester repeated that, and followed the cursors of 444 refused statements and feeds, under load and with five different retentions. Each went forward, and led to a page within four steps.
