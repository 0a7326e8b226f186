# SI6. A member with a slow disk left a question about the past unanswered

**This bug is open.**

## How it showed

`kedge-lab sim --harsh --seeds 20391` fails. It was one of two in 5,000 fresh seeds at 9c6ed12. A member is asked for balances at a past height, and
its disk turns slow for good just afterwards. Its shard goes on making final blocks, and 15 s later the question has no answer.

## Cause

Not found. The question may only be queued behind the slow disk's other work, or may never get its turn.

## What was tried

Nothing yet, beyond reading the trace. The Rust client, and so each front door, asks another member after a second.

## Tests

`a_member_with_a_slow_disk_answers_a_question_about_the_past_in_time` is expected to fail. It plays that seed, so a change that shifts the
simulator's draws can make it pass without mending anything. It then needs a scripted story in its place.
