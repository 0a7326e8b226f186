# LI33. The leader did not prove when all four followers were stuck

## How it showed

**Found by** whom is not recorded. It showed while [LI32](li32-a-block-without-a-prover.md) was traced.

It showed while [LI32](li32-a-block-without-a-prover.md) was traced. All four followers began whole proofs that took a minute, and went on answering.
No block was sealed until the first ended, and credits took 61 s, though the leader could have proved each block in a second.

While all four stayed stuck, nothing was anchored at all. Nor was anything while no follower reached the verifiers, though the leader did.

## Cause

The leader is spared while three followers are fit, unless two of them are quicker than it is. That is meant: four slow followers usually mean too much load,
and the leader has payments to acknowledge. But the rule had no limit in time.

## Fix

Once a block is `limits.unanchored_ms` late, the leader refuses all orders, so the reason to spare it has gone. It then proves the oldest block that has no verdicts, whole and once (`Turns::prove_overdue`).
It need not know what holds the block up. That proof is beside the tasks: nobody loses one, and whoever has verdicts first calls the others off.

Credits now take 14 s in the first story. They take up to 25 s while all four stay stuck, and 30 s while none reaches the verifiers, with the time for which a payment is refused.

## Cost

When all five are short of CPU, the leader's proof comes too late to help. In the simulator, with proofs five times too slow, 194 were begun for 115 blocks, where 133 had been, and credits took as long as before.
Members that share cores lose up to a fifth of them to it. That was not measured. An outage of the verifiers costs one more proof. No format changes.

While the followers stay broken, every block waits until it is overdue, and orders are often refused. Restart them.

## Tests

- `the_leader_proves_when_all_four_followers_are_stuck`, which was an expected failure.
- `credits_go_on_while_all_four_followers_stay_stuck`
- `credits_go_on_while_no_follower_reaches_the_verifiers`

## Review

An independent review saw the three tests fail without the rule. In the simulator it made up to five provers 10 to 30 times too slow for 40 s, in 32 ways, with the rule and without.
The leader kept the lead in all, and no credit in those 40 s was slower for the rule. Waits were back under 2 s within 24 s either way, in some runs up to 10 s later or sooner.

It then ran real processes under load, on a machine whose load average was 60 to 100. The leader kept the lead throughout, its memory stayed within 10 MB of every follower's, and every promise that was checked held.

| fault | what came of it |
|---|---|
| the four followers' proofs share one core with six busy loops, for 50 s | The leader made 28 proofs, and they made none. The oldest block was seen up to 19 s late. |
| all five share one with four busy loops, for 50 s | Nothing was proved. About 3 s after the loops ended, the oldest block was under a second late. |
| the followers are cut off from the verifiers, for 40 s | The oldest block was seen up to 10.2 s late, and not at all 3 s after the links were back. |

`dear_proofs` broke B22 on that machine, with this rule and without: see [PR12](pr12-credits-behind-starved-provers.md#review).
A new leader counts a block's lateness for this rule from when it took the lead, so each change of leader can add 10 s. That was found by reading, and left.
