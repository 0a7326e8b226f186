# Reviews of the independent checker

These are notes on [`testing.review.promises`](../../testing/review/README.md#the-promises-one-by-one).

It fails at 38db579, where the other three ledgers passed. [Four short runs](results/promises-38db579.txt) of chosen stories show acknowledged payments that are lost,
users who are told that a payment was not made when it was, a wrong amount, archives that are lost to cut files and to failed reads, and a shard that lost links stop.
They left out the Rust wallet, and the one failure of B13 there is a false alarm of `kedge-lab tamper`, which rejected the block for another reason than it expected.

## A second reading of the changed stories

When the rules for the operator's word changed, some stories had to change too. An independent review read each against its original, and each rule of judgement.

- **As strict.** The load, the settings, the faults and the limits on time are the same. A story takes the last resort only where two machines of one committee are dead, or where
  a replacement has no leader to fence for it, and first demands that the milder command is refused. Each has a sibling that must go on without it. Nothing may be lost in either.
- **Weaker, and mended.** With `--patience`, a run could pass its limits and still be called a success. The new state `refused` was excused in a valid batch, and so was `--after-restore` on a ledger that was
  never restored. An instruction was sent unsigned, and so had no effect, if its member was slow to give a challenge.
- **Could pass while showing nothing, and mended.** Without the twelve lies, as in CI, nothing demanded that any client ever paid. A user whose command crashed was taken to have been told that nobody can say.
  A story that flips a bit in a payment did not check that it had found the payment.

[The run at a869bad](results/promises-a869bad.txt) came before these changes, and had `--patience 3`. It shows the answers, and not the limits on time.
[The run at 1d79270](results/promises-1d79270.txt) came after them, and kept every limit.

## Planted bugs

Some judges had never been seen to fail, so an independent review planted a bug for each in a build of 46ef6e74.

| The bug | The story | |
|---|---|---|
| Half a request is waited for | `hostile_http2` | broke D70 |
| A malformed frame ends the node | `hostile_http2` | broke D44 and D40 |
| One token may take a whole room | `hostile_http2` | **passed,** so `one_token_takes_all_that_it_can` was added, and broke D40 |
| Every frame of a stream is kept | `hostile_http2` | **passed.** The node grew by 75, 114 and 178 MiB, where a sound one grew by 40. The limit was 303 MiB and is now 120, which catches only the last |
| One seat takes no roster | `a_replaced_machine_is_stolen` | broke D74 |
| A roster with two signatures is taken | `rosters_are_forged`, which is new | broke D74 |
| The client does not check a snapshot's root | `every_member_lies_to_the_commands` | broke D59 |
| The client does not check a record's evidence | the same | passed, since the command checks it again |
| `settled.csv` calls a return `credited` | `a_backup_is_restored` | broke D46 |
| A lookalike is called a conflict ¹ | `lookalikes` | broke D90 |
| Anybody may sign for an account ¹ | `forgeries_while_leaders_die` | broke D41 |
| An unknown outcome is called a refusal ¹ | `half_of_a_batch_is_bad` | broke D1. `streams_are_ended`, which judges by the same code, **passed** |

¹ By a second review, in a build of eac73dec. It also read the changes that came with these stories, and found them as strict or stricter.

No bug was planted for the other stories that came with these. The first review read the changes to `review` between d7fd777 and 46ef6e74 against their originals, and found each as strict or stricter.
