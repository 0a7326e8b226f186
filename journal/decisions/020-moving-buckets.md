# 020. Moving buckets

## The problem

A ledger gets faster only if accounts can move to new shards while it runs. No lock and no two-phase
commit were allowed, and a block that is acknowledged must always be provable.

The shape was fixed early: a bucket travels as a receipt. That gives exactly-once, the supply check and
consistent cuts for nothing, because a hand-over takes a number in a channel and counts its total there.
The main shard's code did not change by a line. The rest of this entry is what that shape left open. The
options that lost were lost on paper, to the counterexamples given; none of them was built.

## Where in a block

A hand-over names its bucket's root. A member hashes on another thread, after the block is closed.

| | |
|---|---|
| at the end | The record cannot be written when the order executes, so a feed and an acknowledgement would have a hole in them. |
| anywhere, hashing the bucket on the spot | Puts work in proportion to the bucket on the thread that acknowledges payments. |
| **at the start** | The root is the prior state's, which the verifier's witness has too. |

So a move is void unless only hand-overs have happened in its block, and the leader proposes it straight
after a seal. It needs that seal's hashes of those buckets, once in a wave. The price is that accounts are frozen for a whole
block's interval before their proof begins. It also makes a bucket in flight easy to read: it is the state
one block earlier, which the audit, the export and reads at a height all use.

The witness needed no new field. A move *looks at* the bucket's first slot, which brings in its root and
total. A bucket that is adopted is shown against the hand-over's root instead of the prior root.

## Where the accounts go

| | |
|---|---|
| in the bundle | A bucket of 10,000 accounts is 520 KB in a block, and in its proof. A larger one fits no block. |
| each member fetches its own copy | Whether an adoption can execute then differs between members, and a member that restarts after the source has forgotten can never replay it. |
| **in the log, and in no block** | Replicated like everything else, and in checkpoints. The verifier never sees them. |

Parcels carry no proofs. Each member adds them to a tree as they come, and the bucket is whole when that
tree has the root, which also vouches that no account is missing. A liar is found out only at the last parcel.
That costs one more fetch, and saves a range proof and a second hashing when the block is sealed.

**A wrong first rule:** "an adoption whose accounts are not staged is void". Let the same bundle be in one block
twice, with the accounts arriving in between. The member voids the first and takes the second. The verifier,
whose witness has the accounts, takes the first. That block can never be proved. So such a piece is left out
of the block altogether, and the verifier rejects a block in which it would have happened.

## When others switch

| | |
|---|---|
| on the anchored hand-over | A receipt can reach the new home first. That sends it back by its old map, to a shard that may also have switched, and it goes round until the adoption. If the source is down, that is for ever. |
| **on the anchored adoption** | Each forwarding leads to a higher epoch. Payments to the bucket take a second hop for about three seconds. |

The evidence is a page of the new home's own map. Evidence of each adoption's record would have been 2,048
inputs, each with three signatures, in every shard's log for one doubling. The whole map is 40 KB, and fits no block of a
ledger with small limits. So the map's hash became a tree over 64 pages, and a wave of neighbours takes
about eight.

## A dead destination

We had planned to count forwarded receipts against their sender's window. But then the source stops pulling
from that sender, whose every payment to the source is soon declined: one dead shard stops traffic between
two others, against P12. Instead the source tells its senders which buckets are stranded, and they decline
payments to those alone. In the simulator, with a channel limit of 8 and a payment every 0.2 s, all are declined
from the twentieth on, while a payment to a bucket that stayed arrives within a second.

## What we had not thought of

- **A move parts a custodian's batch.** It is signed, so it cannot be split, and if its outcome was unknown it
  must be sent again as it is. Both shards refused it, for ever. Now each shard executes its own part and says
  where the rest belongs. That also removed the need to refuse orders while a move is in the log: they are
  void, and their answer is the redirect.
- **A new client knows only the genesis map,** so every account would depend on its first home for good. A client
  that finds a shard silent for a second asks another for its map.
- **An index row from an earlier stay is wrong** once a bucket has been away and come back. The index now has each
  change to the map, and a row counts only within its stay.
- **A bucket's accounts must be in the source's archive,** owners and all, or earlier heights cannot be rebuilt.

## What was measured

On a quiet machine, `kedge-lab scenario grow` moves 2,048 buckets in 18.7 s, and a moving account waits at most
1.6 s. [growing.md](../runs/growth.md#what-it-costs) has that run, with the one target that it missed.

The other runs were beside other work. `scripts/grow.py --proof-ms 50` (at commit be99fd2; the scenario replaces it)
doubles a ledger of 2 shards and a million accounts under `peak` at 2,000 a
second. The machine had 32 cores and a load average of 50 to 70 from other work, which is why the proofs were
cheap. 2,048 buckets moved in 8.4 s. All 149,981 payments were credited, and every balance was right.

| p99, ms | before | while buckets moved | after |
|---|--:|--:|--:|
| accounts that stay: acknowledged | 22.2 | 21.3 | 15.9 |
| accounts that stay: credited across shards | 773 | 744 | 606 |
| accounts that move: acknowledged | 22.0 | 612 (at most 906) | 15.6 |

With proofs of 1 s on the same machine the provers starved, so these runs miss the targets.
The two that finished lost no payment. A third, at a load average of 119, was stopped
unfinished after 170 s.

| credit p99 of accounts that stay, before | while buckets moved | the move took | a moving account's longest wait |
|--:|--:|--:|--:|
| 3.7 s | 5.0 s | 35 s | 4.7 s |
| 13.8 s | 14.6 s | 71 s | 12.2 s |

In the simulator, with blocks of 0.5 s and proofs of 1 s, a bucket is frozen for 1.52 s. A receipt behind it in
the channel takes 1.52 s too, where the floor is 1.5.

A bucket of a million accounts, opened with `kedge open` and sent with `kedge move`, moved under load in 8.3 s,
while ordinary credits were taking up to 7 s for the same reason. The audit passed.

`kedge-lab sim --seeds 0..4000` adopted 26,348 buckets in 1,328 of its runs, forwarded 21,528 receipts, and threw
away forged accounts in 14 runs. No run in which a bucket moved failed. A scripted run did find that payments were still declined
for 1.5 s after a stranded bucket had arrived: a warning now counts only while the map points at the shard that gave it.

With no bucket moving, a block costs 64 more small hashes for each summary, and an order a few more reads of
the map. That has not been timed.

## Large buckets

Past what can be fetched during one proof, a hand-over held up its channel. With two million accounts in one bucket and
300 payments a second, credits behind it took up to 11.1 s, and the bucket was frozen meanwhile.

| | |
|---|---|
| let receipts pass the hand-over | A channel is two integers because nothing passes, and forwarded receipts must not. |
| freeze, copy, and only then hand over | The channel is free, but the accounts wait as long, and credits to them have nowhere to go. |
| hand a bucket over in slices | Every map, epoch and proof would have to know slices. |
| **copy while in use, and then fetch what changed** | No rule changes, and the verifier knows nothing of it. |

The copy is the parcels of a hand-over that is in no block. The real one's parcels are laid over it, and only the final
root is believed, as before. So whatever goes wrong with a copy costs one whole fetch, and the source need not
replicate it: its leader keeps a clone that shares its pages with the bucket, and compares those that it no longer shares.

In the same test, run at the same time, no credit on that channel took over 2.3 s from the order on, and they took up to 2.6 s
before it: the load average was 115. The move took 15.1 s in place of 12.4. None of the bucket's accounts changed in that run. In the simulator,
one payment during the copying of 9,000 accounts makes 9,002 fetched.

There is one round of copying, as even millions of accounts take only seconds. A copy that nobody comes for would stay in
checkpoints for good, so the destination's leader drops it after 30 s, by an entry in the log.

## What a move costs the others

Their acknowledgement p99 rose by 11%. **We guessed that serving parcels held up the source's core thread.** Timed by its
CPU clock, the longest parcel took 0.3 ms, a check of map pages 0.5 ms, and no step over 0.7 ms, which calm steps reach too.
Staging takes up to 1.1 ms, but on a shard with no account that stays.

What we did find was a wait. A move needs the hashes of the block before, and every order behind it in the log waited with it. Now a
leader that has proposed a move hashes just those buckets as it closes the block. Followers still wait for the whole
block, which no client notices, and their endorsements check the leader's short cut. For 128 of 2,048 buckets, best of 15:

| payments in the block | the wait was | and is |
|--:|--:|--:|
| 625 | 2.1 ms | 0.2 ms |
| 14,000 | 21.1 ms | 1.8 ms |

Two milliseconds once in a wave may not be all of the 11%: the new shards' logs were on the same disk. We could not repeat
the quiet run. `scenario grow --accounts 200000 --rate 1000 --proof-ms 50 --seconds 25`, three times at load averages of 64 to 137,
gave 51, 30 and 30 ms against a calm 44, 39 and 34. That is the machine's noise, and shows nothing either way.

## Growing under overload

Growing had only been tried under a load that the old shards could carry. Before trying more, we found by reading:

- **The client lost a place in its window** each time that a submission waited for a bucket. After 16,384 it sent that shard nothing more.
- **The gateway shed the operator's order** along with the payments that it was meant to relieve.
- **A backlog was redirected one payment at a time,** behind later nonces that had gone straight to the new home.

Two shards with blocks of 2,000 operations take 6,000 payments a second. Offered 7,600 and doubled in waves of 64, they took 21.8 s to
move before these were mended and 16.9 s after, and the slowest acknowledgement fell from 8.4 s to 4.2. That is one run each, beside other work.

A parted batch visited its shards in turn, so a dead one held up payers who live elsewhere, against P12. To send it to all at once
would make every such batch's refusal an "unknown", since any shard may execute its part. So the client divides it only when a shard
has been silent for a second, or waits for a bucket.

With all this, `kedge-lab sim --seeds 0..2600` adopted 15,558 buckets, hashed 13,304 ahead and dropped copies in 35 runs. Two fifths of
the seeds copy any move of two accounts ahead. None failed, and none of 100,000 tampered proofs was accepted.

## Buckets of any size

A bucket of over 2,097,152 accounts used to be refused. The source archived it in one record with its block, at 52 bytes an account, and
a record could have 256 MiB. We went through all that a larger one would meet. Snapshots, exports and checkpoints already travelled in chunks.
The archive did not.

| | for 20 million accounts |
|---|---|
| raise the limits | A message of 1 GB, which a colleague has one second to send. Sizes are u32, so it would end at 82 million anyway. |
| cut the record's bytes into chunks | It can be stored and sent. But a feed, a statement or a past balance that meets that block decodes 1 GB. |
| a second archive, for accounts | Its own holes, pruning and scrubbing, and a block that is there while its accounts are not. |
| **one record in parts: the block, a guide, and runs of 4,096 accounts** | A block reads as if it had moved nothing. One account costs the guide (39 KB), a run (229 KB), and the record's contents (98 KB) for each. |

Only the last was built. A record's slot now points at its contents, which has each part's place and checksum. The slot is still written
last, so a record is there whole or not at all, and holes, pruning and the order of syncs are as they were. The price is a second small
read for every record. Scrubbing takes 16 parts a step.

A colleague's parts prove nothing until the last has come and the bucket has its root. So they all come from one colleague, and
only what was checked is stored, encoded afresh. **Our first draft let a liar keep the floor:** it could send parts without end, or begin again
unasked whenever it was dropped. Now an answer must have been asked for, and a colleague gets 30 s for a record. That doubles each time it runs
out, so an honest one on a slow link gets through.

**The limit that we had not listed was on the core thread.** The copy of the staged buckets that is kept for a checkpoint shared their
trees, so the next parcel copied a whole tree: 384 MB for six million accounts. We saw it as acknowledgements that stalled, again and again, while the
bucket was copied. That copy now has no trees, which are never written anyway.

On `kedge dev --proof-ms 200`, `kedge open` gave one bucket six million accounts with keys of their own, which is 336 MB in the archive.
`kedge move` sent it during `kedge bench --workload peak --rate 300 --check`. All 12,129 payments were credited, every balance matched,
and no leader changed. A member's memory peaked at 1.0 GB in the source and 1.3 GB in the destination. Then each of the source's five disks was
emptied in turn. Each member fetched that record in 147 answers, and became healthy. With only such copies left, a past balance and a
statement of moved accounts were right, and the audit passed at a height before the move and one after. The machine was too busy for its times to mean anything.

**The first such run showed nothing about refilling.** The newest checkpoint was older than the move, so the member made the record again from its log.
The scenario had the same flaw, and now asserts that forged parts were sent.

`kedge-lab sim --seeds 0..4000` fetched a record in several answers in 156 of its runs, and none failed. Forged parts came up only 6 times,
so `an_empty_disk_gets_back_a_large_bucket_that_has_left_though_colleagues_lie` sees to those.

## Not done

- Nothing over six million accounts was tried, for want of disk.
- One damaged part makes a hole of its whole record. That is fetched again, and the old bytes stay in the file.
- A member that refills such a record holds all of it in memory, up to 16 GiB, and a liar's scattered accounts take far more once decoded.
  Later blocks wait for the archive while it is checked or written.
- A few steps on the core thread copy one pointer for each 128 accounts, and the bucket's memory is freed there.
