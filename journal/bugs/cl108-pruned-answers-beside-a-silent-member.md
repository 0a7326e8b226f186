# CL108. Beside a silent member, a call that needs many pruned answers times out

## How it showed

**Found by** an independent tester, on real processes, while testing [ST66](st66-one-pruner-ends-a-read.md), whose fix brought it in.

A batch of 1,000 orders was paid, and all five members pruned it. It was then sent again over HTTP, with a timeout of 10 s.

| | Before ST66's fix | With it |
|---|---|---|
| no member paused | all `not_kept`, in 0.4 s | all `not_kept`, in 0.9 s |
| one of the two seats after the leader's paused | all `not_kept`, in 0.4 s | about half `unknown`, at 10 s |
| another follower paused | all `not_kept`, in 0.3 s | all `not_kept`, in 0.8 s |
| the seat after the leader's killed | all `not_kept`, in 0.3 s | all `not_kept`, in 0.7 s |

Sending it again gave the same. If only the payee's shard had pruned, about half were left `in_flight`.

It holds up others too. Meanwhile another payer's salted payment, which was new, was sent again with the same token to the same node. It ended as `unknown` after its 5 s,
in both of two runs. Without the batch it was answered at once.

A statement has it as well. An account moved 14 times, all its stays were pruned, and two members of each shard were paused. `kedge statement` ended as unreachable after 10 s,
three times in three, and so gave no cursor. Before the fix it gave one within 4.4 s. With four moves it takes 4 s.

No answer is false, and nothing is lost or paid twice. A member whose machine is off or cut off should be as silent as a paused one, but that was not run.

## Cause

A refusal now takes three members, who are asked in the order of their seats. A silent one among them costs 300 ms. `Access::go_round` remembered only who last gave an answer,
so every question met that member afresh. A pipeline puts 16 questions to a committee at a time, which makes about 50 refusals a second, and its other lookups wait in the same line.
A statement asks about its stays one after another.

## Fix

When a committee refuses a read as no longer kept, the client notes who still had the question. On the way to the next such refusal those members are asked as before, but are not waited for.
If one of them was the first to be asked, another takes that place. A refusal still takes three members.

Asking all the others at once would be simpler. But a refusal is quicker than a search, so what two healthy members keep would be refused more often. That was not built.

## Cost

A client still waits for a silent member on its way to the first refusal from each committee. No message or format has changed.

## Tests

`a_pruned_batch_is_refused_whole_while_two_members_are_paused`, in `crates/cli/tests/retention.rs`, fails without the fix.

The statement of an account with 14 pruned moves was run again, five times, with two members of each shard paused. It gave its cursor in 1.6 to 2.4 s.
With the programs from before the fix it took about 9 s three times, and timed out twice.

## Review

An independent tester saw the test fail without the fix, with 1,500 orders unanswered, and pass twice with it on two cores.
On real processes, two members of a shard pruned and three did not. Four pairs were paused in turn, so that refusals noted them as silent, and were resumed.
No lookup, evidence or resend of what the three kept was refused, in 255 reads and eight resends of 300 orders.

With seats 1 and 3 paused, a door refused 1,871 of 2,000 pruned orders within its 10 s, against 226 before the fix. With none paused, both test builds took about 10 s over such a batch on that busy machine, and sometimes left part of it unknown.
