# 234. What a rebuild uses again

A [rebuild](181-rebuilding-a-committee.md) loses blocks whose ids callers have seen. This goes through each kind of id. The options were reasoned, and only the chosen ones were built.

## Numbers of accounts, and ids of holds

A lost account's number went to the next name of its bucket, and a lost hold's id to the payer's next hold.

| Option | Why, or why not |
|---|---|
| Raise `accounts.first_dealt` in the five new folders, as [a restore](225-numbers-after-a-restore.md) does | The bucket can move to a shard that has the old setting. |
| Choose the range by the shard's own count of rebuilds | The same. |
| Give out no number before it is final | Every hold would take a second, and a read by name shows the number too. |
| **Choose the range by the roster** | Built. All shards have it, and no format changes. |

The roster counts how often any shard has had five new keys. Ordinary replacements can add up to that, which only strands the slots of ended holds.
After n such renewals a range has at least 2^39 / n numbers. One that is overrun can meet lost numbers, and so can a leader that has adopted a rebuilt shard's bucket without having heard of the fence.

## Tickets

The teller took any arrival as proof that its own debit was final. It now has the payer's shard confirm that first.
A returned or forwarded leg has a second ticket, from a block that may be lost too. Reading both records would cost two calls for each leg of a move, so the teller follows the way twice in bulk, and takes an end that it reaches both times.

A refund compares the arrival with its leg. Within one shard it waits for the leg to be final, which is at most a second or two after the payment.

## Nonces

The Python wallet dropped its salt once it was acknowledged, so a twin that got the lost nonce passed for its payment. It now keeps the salt.
The Rust wallet was told `Unknown` and could not resend, and its later payments waited for ever behind the lost nonces. It now lists such a payment as unsettled, and takes the other lost nonces again.

## An old committee that wakes

Five members that were only frozen went on confirming stale reads, 37 s after they woke beside the main shard. Their certificates were revoked, so no roster reached them, and only a colleague's hello could tell a machine that it was replaced.
Main members' hellos now say so too, and three are believed. The first form compared that with the seat's generation, and so retired stand-ins. It now goes by the certificate's. An old committee that is cut off from the main shard cannot know.

## What is left

**A transfer's id is its payer and nonce, and is used again.** Lost nonces must be free, since owners' signed orders wait for them.
A mark as after a restore would need every reader of a record to know which committee wrote it. A hash of the terms in the id would not fit in a refund's second key, from which `refund_of` is read. Neither was built.

A pipeline takes an arrival that carries its very transfer. That can be another program's twin, if it got the same nonce and ticket while this one could not reach the new committee.
