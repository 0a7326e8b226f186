# 811. A call of several steps begins again after a loss

## The problem

A teller's procedure reads, reads again, and then writes or answers. A shard that loses blocks in between gives their places and nonces to others, so the reads no longer fit together. [ZF7](../bugs/ze2-ze3-zf7-refunds-across-a-rebuild.md), [ZF9 and ZF10](../bugs/zf9-zf10-a-call-went-on-at-a-rebuilt-committee.md) all have that shape. A write could name one block as its premise, but each procedure had to remember to, and answers had no guard at all.

## The options

These were reasoned, and only the last was built.

| Option | Why, or why not |
|---|---|
| Read only what is final | [TJ4](../bugs/tj4-refunds-waited-for-finality.md) showed the price: refunds of one leg at one a second, and 503 while the main shard is down. |
| Put the count of rebuilds in every reply | It is exact and needs no further question. But it changes the protocol, so a ledger at level 5 would keep the bugs. |
| Run each procedure twice, and compare | It doubles the cost of every refusal, and a busy account is never the same twice. |
| **Note a count from before each read, and confirm it** | Built, in `teller/procedure/basis.rs`. |

## The rule

The loop sees every reply that a procedure's tasks get. If one shows something that is not final, it notes the shard's count as two members last told it. That can be too low, which only costs a second run.

- A write is signed only if its key's lookup has the noted count, and members skip a batch that was signed for another. If the bucket has moved since the read, the procedure begins again too, since the former home may have lost blocks first.
- Any other answer that took further steps waits until two members of each noted shard give the same count. All the procedures that wait share one question.

Procedures have no part in this, so none can forget it. Refunds and declined captures still name a premise with `Desk::after`, which this rule makes needless. It has yet to be deleted.

## What it cannot do

No write can be tied to a block of another shard. A check just before the write would add a round trip and no safety, since the loss can come just after it. So a procedure still has to wait for whatever it relies on there, as refunds do for arrivals and entries for their payees' openings.

The rule covers one task. An HTTP call that hands one task's answer to another, as a refund does with its leg, must read again.

## Wrong guesses

- That the count is enough. After `last-resort start` a committee answers reads with its old count until the roster notes the loss, though the blocks are gone. A suspended member now gives this one question a value that no count has. A procedure that begins again with that value gets it confirmed, so reads go on under `last-resort serve`.
- That the question could be one about no receipts. A teller that cannot reach a leader asks just that to watch finality, and would have taken the special value for a count.
