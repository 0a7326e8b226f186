# SE15 and ED7. One node's lie gave two machines of a seat one generation

## How it showed

**Found by** an independent review of 38db579 (SE15). Who found ED7 is not recorded.

A verifier answered with a member's status, in which a seat had the greatest generation there is. Two runs of `kedge replace --fence` then
gave out that same generation, and each said that it fenced the last (SE15). Once that was mended, a colleague could still tell the same lie
under its own name (ED7).

## Cause

The client did not compare the name in a status with the node that it had asked. The command took the greatest generation that any colleague
named, and counted on from it with a sum that stopped at the top.

## Fix

A status under another name is a bad reply. `kedge replace` and `kedge renew` go by the greatest generation that two colleagues name, and
`replace` refuses if no later one exists.

## Cost

None. If the single greatest claim was true and lies in the future, the new machine is refused by its committee, and is replaced again.

## Review

An independent review read the fix in the command, and found nothing to mend. It ran no new case for it.

## Tests

- `a_verifier_cannot_give_two_machines_of_a_seat_one_generation`
- `a_colleague_cannot_use_up_the_generations_of_a_seat`
