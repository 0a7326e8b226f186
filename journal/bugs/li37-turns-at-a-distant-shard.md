# LI37. A stream's questions for a sound but distant shard waited for each other

## How it showed

**Found by** an independent review of [LI35](li35-asking-a-dead-shard.md).

An independent review of [LI35](li35-asking-a-dead-shard.md) put 4,096 questions that each take 200 ms, in simulated time. The last was answered after 12.8 s, and a line of `kedge pay --stdin` waits 10 s.
So payments to sound payees would have been reported as unknown. No answer was false.

## Cause

At most 64 lines asked one shard at once, whether or not it answered.

## Fix

Questions take turns only while their shard has answered none for 2 s (`pay/turns.rs`). One answer lets all that wait go ahead, and they go back to waiting if the shard falls silent again.

## Cost

When a shard dies, all its questions go on for 2 s.

## Tests

`questions_for_a_distant_shard_do_not_wait_for_each_other` fails without the fix. `questions_take_turns_again_once_their_shard_has_died` guards LI35.

## Review

An independent review read it, and found no lost wake-up and no way to a false answer: only reads are dropped, and only an answer that the payee exists ends an inquiry early.
A shard that takes over 2 s for every answer counts as silent, and is asked 64 questions at a time. Lines can then end as unknown.
