# 471. A shard's time never goes back

## The problem

A record had the median of its committee's clocks ([340](340-a-committees-time.md)), and a period ends after the last record that is earlier. With three members an hour slow, one payment moved a later line into a period that had been read, for good. Members often share a source of time, so three wrong clocks are hardly rarer than one.

Never going back is not enough. There are four more ways for a closed period to gain a line, and each has a scenario in `testing/sim/src/scenarios/clocks.rs`.

| Way | What closes it |
|---|---|
| An idle shard gives a period as ended by its clocks alone. They go back, and its last record is older still. | The leader logs `Reached` before any such answer. A shard whose clocks are behind refuses to say that it has nothing more before a time. |
| The members restart from a checkpoint. | The time is in the seal, which the header commits to. |
| A bucket moves to a shard with slow clocks. Its adoption is then dated inside the period, which so takes in all of the old home's later lines. | The new shard asks the old one's members for their time, and logs it before the adoption. A time that is ahead of its own clocks takes two members' word, so that one liar cannot spread it. |
| A rebuild has only blocks, and `Reached` is in none. | An idle shard seals an empty block 3 s later, as it does for staged accounts. |

## Where the second time lives

Deadlines and holds must keep the median, or one fast spell would end them all.

| Option | Why not |
|---|---|
| In the books. | Every piece would change them, and undoing a block would need the time before it. |
| In a new input of each piece. | It takes room that the leader has not counted, and the shard's time would still need a place in checkpoints. |
| In the block's stamps. | Chosen. No rule reads them, and members already sign them. Proofs and blocks keep their formats. |

A shard keeps no time until its log has a first `Reached`, which a leader proposes at level 5. So old logs replay to the same headers, and both builds make the same blocks at level 4.

## A fast spell

Clocks that are a day slow now look exactly like clocks that were a day fast before. One of the two must do harm.

| Option | Why not |
|---|---|
| Hold the time only at the end of the latest period that somebody has read. | It heals a fast spell, but a slow one would still pull a month of lines into a period that had ended unread. |
| Limit how far the time can leap. | After a restart nothing tells a leap from a long rest. |
| Go by a low clock in place of the median. | Two slow clocks would then change times on an idle shard. |
| Hold the time, raise an alarm, and let the operator say that the clocks are right. | Chosen. Without that last step, one piece from a lying leader, dated 9999, would end statements by period for good. |

`kedge accept-clocks` is safe exactly when the clocks are right: it reopens only periods that end in the future. It checks them against the operator's own machine.

## What is left

A statement does not say whether its period is closed. If a shard's clocks are slow already, a period that has ended by the reader's clock is still open there, and gives the lines so far. Balances at that time are refused.
