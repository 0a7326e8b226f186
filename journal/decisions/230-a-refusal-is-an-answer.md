# 230. A refusal is an answer too

## The problem

`a_pruned_batch_is_refused_whole_while_two_members_are_paused` failed once at a load of 200, and that was put down to starvation. Then it failed on a machine that was not starved.

The first failure had left 1,207 of 2,000 orders unanswered after 20 s. That is 40 a second, and 16 lookups at a time with a hedge of 300 ms make at most 53. Its logs showed that seat 1 had led, which is one of the two that the test pauses.
Seat 0 wins the first election about five times in six.

A client begins each read at the member that last answered, and at first that is the leader. Only a reply counted as an answer. So while reads ended in refusals, each began at the paused member.
[CL108](../bugs/cl108-pruned-answers-beside-a-silent-member.md) had mended this for pruned history, and 70eff750 lost that when it replaced the notes of who was silent with probes.
It was never mended for other refusals, such as `NoSuchAccount`, or the `Earlier` that each order of a moved payer gets.

## The changes

1. Whoever gives the refusal that ends a read, or is the first to call the answer pruned, is asked first from then on. An unconfirmed refusal in a checked read does not count, unless it is of pruning, so it does not draw reads to a liar.
2. A payer's orders are pruned in the order of their nonces. So if a resend has more than 16 of one payer to look up, the last is asked for first. If that is pruned, all are.
   This holds only in a bucket's first home. A later home answers `Earlier`, and each order is then looked up as before.

The second is for the margin. Without it the test puts 10,000 questions in its 20 s, and at a load of 200 that took 10 s with nobody paused. Now it puts five.

| Debug builds at loads of 140 to 420 | Failures before | With both changes |
|---|--:|--:|
| The test as it is | 2 of 24, and seat 1 led in both | 0 of 24 |
| With the lead first given to seat 1 | 8 of 8 | 0 of 24 |

A test on a paused clock checks the first change alone, whoever leads: of ten refused reads, one begins at the silent member.

## Not built

One question for many orders would also settle a moved batch ([CL117](../bugs/cl117-a-large-batch-after-a-move.md)). Pruned arrivals are still asked for one by one.
