# 340. A committee's time and key window

## The problem

One machine's clock gave records their times, and each member's own setting gave the key window. So one wrong clock changed a closed period ([U11](../bugs/u11-a-slow-leader-changes-a-closed-period.md)), and two forgotten settings had keys paid twice ([U8](../bugs/u8-two-short-windows-pay-twice.md)).

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Never let a piece's time go back. | One leader that is a year ahead would end every hold and deadline for a year. |
| Have followers refuse a time that is far from their own. | Members must apply a committed entry alike, so the refusal would have to be inside Raft, and would cost an election. |
| Use the clocks in the links' hellos, which need no new level. | A hello stands until the next one, long after its clock has been set. |
| Put the window in the roster. | It needs a new command, and every ledger that has set the window would have to sign it again. |
| Have each lookup say how far it searched. | The teller does not know how far is enough. |
| Put the clock and the setting in each reply to a probe. | Chosen. It adds no message, and the round trip bounds each clock's error. |

## What follows

- A leader's own clock is used whenever it lies between the medians of the earliest and latest readings. With sound clocks, nothing changes.
- Two wrong clocks of five change nothing. While only three members are known, one does not.
- Times can still go back by a round trip at a change of leader, and by more if a majority of clocks is wrong. Statements do not rely on their order.
- The window that a lookup must search is the majority's, and not the longest. Otherwise one member with a window that reaches pruned keys would stop keyed payments on its whole shard. The longest is still searched as far as it is kept, and is not pruned.
