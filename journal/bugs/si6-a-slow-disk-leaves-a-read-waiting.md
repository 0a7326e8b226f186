# SI6. A member with a slow disk left a question about the past unanswered

## How it showed

**Found by** the simulator's harsh storms.

`kedge-lab sim --harsh --seeds 20391` failed at 9c6ed12, as one of two in 5,000 fresh seeds. A member is asked for balances at a past height, and
its disk turns slow for good just afterwards. Its shard goes on making final blocks, and 15 s later the question has no answer.

## Cause

The question was one of 400 that came at once. The queue took 256 of them, and gave all their steps to the disk's lane, from which none can be taken back.
At about 60 ms for each, the last had to wait 16 s. So the queue had a bound on its length, and none on its wait.

## Fix

The lane is given eight steps at a time. A question that has waited 5 s for its first is refused as overloaded, so its caller asks another member.
That also ends the wait of one for which the member has no view of its state.

A submission that waits for the outcomes of its old nonces is not refused, since its other orders may have been applied. It is told that those nonces are used, as it is when the queue is full.

## Cost

Behind more than 5 s of other questions, a question is refused where it would have been answered late. One that has begun keeps its turns, so long ones still end.
The eight steps that the disk has are waited for, however long it takes. A limit there would make a large block on a slow disk unreadable.

## Tests

- `a_member_with_a_slow_disk_answers_a_question_about_the_past_in_time`, which was that seed, and is now a scripted story
- `a_repeated_submission_is_not_refused_though_it_waits_in_vain_for_a_slow_disk`

## Review

An independent review read every question that can join the queue. Only a submission has an effect, and that is never refused there. While long questions make each round take over 5 s, most new
ones are refused, however short. That ends when the long ones do.
