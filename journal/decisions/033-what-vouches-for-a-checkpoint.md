# 033. What vouches for a checkpoint

## The problem

A member that is far behind takes a colleague's checkpoint, and that colleague may lie. We had thought that every part of one
was either checked against the main shard's signatures or harmless. Three parts were neither.

**Staged accounts.** Seed 120079, alone of 40,000 at 5fb9e67 ([the report](../runs/results/simulation-5fb9e67.json)), flipped a bit among
the accounts of a bucket that was on its way in. We had reasoned that false accounts are harmless, since they cannot match a
hand-over. But *whether* they match decides whether a piece executes. The colleague left out a piece that the other four executed.
It stopped to rebuild when the headers were compared, and nothing false was anchored. Until then it could have answered
from a wrong state. The flaw was as old as moving buckets.

**Uncertified main blocks.** Having mended that, we asked of every other field what a *well-formed* lie in it would do. A main
checkpoint held the blocks that were made and not yet signed. They were checked to extend their shards and to keep the supply, but
their endorsements and verdicts had been dropped. And a member signs every such block that it has. A test of twelve lines
invented a header with a false state root, and the checkpoint was taken. With two colleagues catching up from it, one liar had its
three signatures, against P9. That flaw was as old as the main shard, and 140,000 seeds could not have found it: a flipped
bit does not redo the hashes.

The same reading found that a main checkpoint could name an older header as a shard's newest, if both were in its last block.

**The position in the log.** Our first fix left that on trust, as a matter for Raft. An independent review showed that this was a way round
all the rest: send a true, anchored state that is *old*, under the present position. The member skips the entries between, and answers
with stale balances. If the state was over 32 blocks old, it never noticed.

## Staged accounts

| | |
|---|---|
| A checksum | It would make the seed pass and mend nothing, since a liar can compute one. |
| Stop at a piece whose accounts are not at hand | No wrong answer, but a leader that proposed such a piece would stop all five for good. |
| Wait at such a piece, and fetch the accounts from a colleague | Our first choice. But a leader that says falsely that they were staged makes all five wait, and a forgery that *adds* accounts still has the member execute what the others leave out. |
| No checkpoint while anything is staged | With the source down, that is for as long as it stays down, and the log has no bound. |
| **The header has a hash of what is staged**, in its field `checkpoint` | 32 bytes in each header, and so in each piece of evidence. |

Only the last was built. What is staged was replicated state all along, and the mistake was to leave it out of what the members compare.

It costs two things. The verifier never sees those accounts, so this is the one field that it cannot compute. It checks that three
members signed it. No rule reads the field, so three who lie there can mislead only their own two colleagues.

And an idle shard can no longer cut its log after staging something, or after dropping it, since no header names that state.
So a leader whose staging has had no block for 3 s seals an empty
one. In an ordinary move the adoption comes sooner: seeds 118,000 to 121,999 had 144 such blocks, in 63 runs, when this was first built.

## Main blocks

| | |
|---|---|
| Keep the candidates, and check them again | No invalid header. But a liar could still leave one out, and have a rival main block signed. |
| Make checkpoints only when every block is certified | A busy main shard may never be in that state. |
| Do not sign blocks that came in a checkpoint | If the member is needed for a majority, they are never certified. |
| **Place the checkpoint at the entry that made the last certified block** | It holds one certified block. The member makes the rest itself, from the log. |

That is what a shard's checkpoint had always done, and it took code away: nothing now checks that one block follows another.

## The position

| | |
|---|---|
| Say in the guarantees that it is trusted | It makes "may lie about a checkpoint" mean nothing. |
| Stop at the first anchor of a block that the member lacks | Built, and kept. But it answers wrongly until then, which on an idle shard is until the next payment. |
| Have a second colleague confirm it | Catching up would need two colleagues who remember the same position. |
| **The header commits to the position of its seal, and a main block to that of its entry** | The same 32 bytes in a header, and 32 more in a main block. |

An idle member used to make its checkpoint at the last entry that it had applied. Now it is always at the seal. We had thought the later one
was needed, so that a member that has diverged can get past its false entry. It is not: that entry is at or before the seal of the
block that differs, so any checkpoint after the block before will do.

A colleague can now send an old checkpoint, which is refused as too old, but no false one.

## What the review found besides

It asked the same of every message and every entry. No lie made money or got an invalid block anchored. These are mended, each with a test that failed before.

| the lie | did this | now |
|---|---|---|
| A main leader proposes the signatures of a later block first | All five took themselves for diverged, on every replay. | No effect. |
| A shard's leader has 33 blocks anchored, and proposes none of the anchors | The main shard keeps 32, so nothing more was ever final there. | No member endorses the 33rd. |
| A verifier rejects proofs unasked, or a member replays rejections | Every proof was dropped. | It takes two, at first hand. |
| Any member offers a bucket that it has invented, and sends parcels without end | Ten parcels of 200 KB took 300 MiB in each member of another shard, and again at every start. | `limits.staged_accounts` bounds it. |
| Any member sends an idle shard parcels that are found out at once | No block was sealed, so the log was never cut. Placing checkpoints at seals had brought this in. | It seals an empty block after 64 entries. |
| An archived block has its changes out of order | The index panicked. | It is refused. |
| A main checkpoint dates a header by a later main block | That member's archive gave no cuts. | The pointer is followed back. |

A second review broke that bound with no liar at all. Two buckets that fitted only apart were dropped together and began again in step, 803 times
in 30 s, with their accounts frozen. Now each source begins later than the one before, by a pause that doubles.

## Not mended

These were mended or bounded later, as VA14, VA15, VA10, VA16 and VA12, each of which has a file in this journal.

None of these gives a wrong answer. The first was shown in the simulator, and the rest by reading.

- A source's follower that names itself leader, and answers every pull with nothing, holds up that channel.
- A checkpoint's source can send it as slowly as it likes.
- A destination's member can claim to have credited everything, which lifts that channel's limit for the term.
- A liar can fill `limits.staged_accounts` again and again, and honest moves to that shard then start afresh.
- That limit is the leader's to keep. One that does not can fill its colleagues' memory, and the log repeats it at every start. A bound that every
  member applies would have to be in the genesis, and would cap a bucket's size for good.

A proof with each parcel would find a liar out at once. It would need the offer to be signed, which today it is not.

## What we learned about the tests

Random damage finds a field that nothing covers only if it lands there, in a run in which that field then matters. A test that changes every
byte of one checkpoint finds it in a second: before the fix it listed the 16 bytes of the position, and 104 among the staged accounts. Forgeries that
hang together need a reader, or a forger that redoes the hashes, as `kedge-lab tamper` does for proofs.

- `no_byte_of_a_checkpoint_can_be_changed_unnoticed`
- `an_old_state_is_not_taken_for_the_one_at_a_later_position`
- `an_old_main_block_is_not_taken_for_the_newest_at_a_later_position`
- `a_checkpoint_that_leaves_out_staged_accounts_is_refused`
- `an_idle_shard_still_makes_checkpoints_when_accounts_are_staged_or_dropped`
- `a_checkpoint_gives_a_member_nothing_to_sign_and_leaves_those_blocks_to_the_log`
- `a_checkpoint_whose_tips_are_old_missing_or_out_of_order_is_refused`

Seed 120079 passes now, which shows little: a longer header moves the bit that it flips. So do all 40,000 at 0eb0138
([the report](../runs/results/simulation-0eb0138.json)), in which 5,562 checkpoints were forged and no piece was left out for want of accounts.
The fixes [cost no time that we can measure](../runs/performance.md#on-one-machine).
