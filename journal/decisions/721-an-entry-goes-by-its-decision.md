# 721. A restore keeps an entry exactly if it has its decision

## The problem

The trial `entries_lose_a_shard` follows the manual after a partial restore. In two runs, 12 and 22 of about 185 entries ended half paid. Their keys were refused, and no list named the missing leg. Its payer and its payee were both on the lost shard.

- If that shard was not the last, the leg was unsent and in flight at once. The restore cancelled the two in silence, which is right for a plain payment, whose key is lost with it.
- If that shard was the last, it paid the leg by itself, and no survivor saw that.

## The options

| Option | Why, or why not |
|---|---|
| List the silent legs, and the pending steps of an entry that a lost shard decided | No money moves. But a computed step has no amount yet, and the lost shard may have declined the entry. |
| Undo every split entry | The backup does not follow an entry between surviving shards, so it lacks some legs. |
| Tell undecided entries by comparing their copies in flight and unsent | A visit that only checks, or only forwards, leaves the copies alike. |
| **Go by the decision in [the lists of keys](720-a-restored-key-has-its-decision.md)** | It is the rule of a whole backup too. |

An entry whose decision the backup lacks is undone, and its key is free. That now includes one that a lost block decided: a leg that its payee has had is `reversed` there and `returned` to its payer. The backup notes which unsent credits bounced, since their payees have nothing to give back.

An entry whose decision the backup has is kept. Each leg whose debit is lost is listed as `reversed`, even if no money has to move.

## What it costs

A payee on a surviving shard can lose a final credit until the entry is sent again, as it can with any lost payment. If it has spent that, the restore asks for an advance.

If the lists of keys are not whole, an entry that has passed through a lost shard is kept as it stands. Tellers then refuse every old key anyway.
