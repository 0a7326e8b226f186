# 852. What a transfer of the lead costs

## The problem

The two slowest shards of a full-size run had each moved their lead once, and one had an anchoring p99 of 372 ms. [850](850-a-lead-leaves-a-machine-that-loses-time.md) makes leads move more often, so a move had to be cheap. The simulator showed two costs.

- **The open block was not streamed any further.** An earlier leader might have dealt some of it, so the heir waited for the seal. It now takes over the tasks that members say they have, if those follow one another from the block's start, and goes on after them.
- **An anchor could be lost.** Main members tell all five, but only a leader listened. One that came during the transfer was chased every 270 ms. A follower now keeps the last that it got, and checks it if it comes to lead.

## What each gains

`scenarios/segments/handovers.rs` moves the lead at 20 phases of a block. These are the ms added to the longest credit: the mean, and the worst.

| | To the neighbour | To the second region, which costs 50 for good |
|---|--:|--:|
| Before | 126, 249 | 191, 359 |
| The anchor is kept | 119, 222 | 169, 268 |
| And the open block is streamed | **29, 83** | **87, 179** |

Neither was timed alone on real processes.

## Not built

- **Waiting for a good phase** would delay the move by up to half a second, and each phase has something on its way.
- **Keeping the former leader's word that a block is stored.** The heir takes that back and writes the block again, which may be the other slow shard's 222 ms of storing. That rule guards against a leader with the wrong store, so it stays. The scenario has no store.

## A test that changed

The client in `scenarios/segments.rs` lost a delivery for good when the destination's lead moved, which it now does in one case of `theft.rs`. It asks the new leader, and the wait still counts from the payment. No limit, seed or workload changed.
