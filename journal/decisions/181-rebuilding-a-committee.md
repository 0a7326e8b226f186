# 181. A shard that has lost every disk is rebuilt, and the ledger goes on

## The problem

Five lost disks of one shard meant a restore: a new ledger, every shard set back, and final payments lost. With [history in a store](180-history-in-an-object-store.md), all that is final is still there. [The steps](../../docs/internals/rebuilding.md) are in the docs.

## Decisions

**The fence is five new keys.** The design had a new entry in the main shard's log. But new machines need new keys anyway, and the main shard already refuses an endorsement by a retired one. So there is no new rule, and no new level. The count of rebuilds is the edition of the last of the five, which only rises.

**It replays before it fences.** The design fenced first. A store that lacks a block would then leave a shard with neither committee. The anchors that decide are still read after the fence.

**The operator's tool does it, and not the nodes.** Five nodes that each replay would need to agree where to stop, and a mode in which they trust a store more than their logs. The price is one machine with a member's memory, and five copies of a checkpoint to carry.

**The operator signs the new seal.** A header commits to a position in the log, and to the seating. Keeping those would have needed every seal in the store, and the old generations to stay seated.

**Clients are told.** The design did not see that heights and tickets are used again. A client that waited through a rebuild would have been told that a lost payment was final, or credited. So the count goes with every word of finality.

## What is left

- The main shard cannot be rebuilt, since nothing could fence it.
- A client from before this change ignores the count. It must not wait through a rebuild.
- A teller goes by a ticket alone when it asks whether a repeated request, which is not final yet, has been credited, and when it follows a returned leg. One call would have to last through the whole rebuild to be misled.
- The time of a replay at the target load was not measured. After a million payments on 10,000 accounts, the whole command took 28 s. Of those, 25 were waits that only a ledger of one shard has, since no shard can log the fence.

## What testing found

The simulator's readers, at 100 questions a second, kept a page from the store waiting for over 15 s, on a shard that was not even rebuilt. Every question that had begun shared the store's lane, up to 256 of them. Now three do, and the rest are turned away after five seconds.
