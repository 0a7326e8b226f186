# CO38. A halted committee overwrote the last true copy, through a leader that had not halted

## How it showed

**Found by** an independent review.

Four members went on from old logs, and three of them halted for want of a final payment. The fourth, which led, had not been shown the anchor.
The machine with the only copy returned, and was overwritten. An independent review found this.

## Cause

Followers kept their entries only from a leader that had itself halted. But a leader that halts hands over, and only a member that has not halted will take the lead.

## Fix

A leader also says that it has halted while three colleagues say so ([rule 12](../../docs/internals/rejoining.md#the-rules)). One liar cannot bring that about.
A member that has halted holds no true copy, so it gives up its stray entries as usual, and a true leader can still mend it.

Until the leader or three followers have halted, a copy that returns is protected only as far as [CO22](co22-co24-the-last-true-copy.md) allows.

## Cost

None.

## Tests

- `a_leader_whose_followers_have_halted_leaves_the_last_true_copy_alone`
- `members_that_have_halted_follow_a_leader_that_has_not`

## Review

An independent review read the fix, and found no fault. One liar cannot make a leader count as halted, since that takes three colleagues, and each one's next message replaces its word.
