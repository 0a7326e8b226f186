# CO21. A cloned machine can lose a payment

## How it showed

**Found by** whom is not recorded.

Two machines were started from copies of one member's folder. One committed an entry with A and B. The other elected a leader with D and E, which overwrote it.
A stand-in from the last resort is such a clone, if the old machine runs again.

## Cause

Both have the seat's key and generation, so each counts as that seat.

## What was tried

**This is open, and no protocol can mend it.** Each three see just what they would if there were no clone and the other two were dead, so each must go on.
No ordinary command makes a clone any more ([CO4](co4-replaced-without-a-leader.md)), and a member that hears both raises an alarm.

## Cost

None, since nothing was changed.

## Tests

Expected to fail: `a_cloned_machine_loses_no_entry`, `twins_can_lose_an_entry` and `twins_can_vote_twice`

## Review

An independent review read the argument, and it stands, with one step added. The clone is a new boot, so it must first rejoin. It can do that by a barrier
while D leads. B acknowledges that as an empty entry like any other, and D and E see only a restart. So nobody need hear both machines, and no alarm or refusal can help.
