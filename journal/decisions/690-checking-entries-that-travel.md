# 690. A check of entries that travel, and what it found

## The problem

An entry now debits on several shards, and is decided on the last. The simulator's model was written by those who wrote the mechanism, and it stops below HTTP, so it sees no statement's ids, no plain feed and no restored teller.

## The design

`testing.review.travels` was written from the design and the guide, before the teller's half existed. It was tried first on entries in one bucket, which found two errors of its own.

| Question | Options | Choice |
|---|---|---|
| How to know the right outcome | Predict it, or judge it afterwards | Both. A caller that is alone with its accounts has one right outcome, but meets no race. Ten rivals share 16 accounts, and are judged by statements. |
| How to find a leg | By its id, or by a reference of its own | The reference, so that the ids can be checked too. |
| What a rebuild excuses | Everything near it, or what was not final | Answers that were not final, and predictions while lost credits are made again. No final answer is excused. |
| How to judge a restore | Replay the feeds to the backup's height, or use the loners | The loners. Their restored balances must be those after the last key that the new tellers call carried out. |

Random faults seldom make a rebuilt shard decide otherwise than the lost one. So four trials arrange that: a lost opt-in, lost room under a `max`, a `max` that would overtake a lost credit, and a lost return of a refund.

## What was found

| Find | Kind | How | Now |
|---|---|---|---|
| RF1: refunds of 140 on a leg of 100 | Paid twice | A trial. It was in 1858dafc. | Fixed ([660](660-a-refund-rests-on-final-arrivals.md)) |
| A refund that came back while its list was read left too little room | A false refusal | Reading | Fixed |
| After a rebuild, a payee's statement gave a carried leg another id than its debit: 3 legs in one run | A wrong id | `travels` | Fixed twice. The first fix trusted a guess at where the payer had lived, and a trial with two moves broke it. A limit is left while the payer's shard is silent. |
| A restored teller said "carried out" of entries that a later shard had declined: 113 keys in two restores | A wrong answer | `travels` | Fixed, unless that shard's block was evicted or pruned |
| Feeds and statements without `level=2` left out entries' debits and credits, so a plain follower's books did not add up. Any exchange was enough. | A wrong answer | `keyed`, whose books come from that feed | Fixed |
| `kedge restore` of 16 million accounts took 2,065 MB, and 2 GB is promised | A missed promise | `trials`, on 4a168be5 | Open |

No money was made or lost by an entry in any run.

## Checks that had rotted

CI runs only the quick checks. Eight of the others had stopped testing anything, or failed on a sound ledger.

- Two liars could not pass a teller's framed link, and two forgers' frames were dropped for their level. Each said so, because each must first show that its trouble took hold.
- Three stories assumed the edition of a new ledger.
- One expected the main shard to wait for one silent shard of three, and so reported 2,352 payments as final with no main shard. It now silences two, and then requires progress beside one.
- The flood of `statuses` had a fixed rate, all of which a release build now takes. It grows until a tenth is refused.

## Wrong guesses

- The first trial of RF1 held. A teller that has seen its refund acknowledged and then lost answers 504, and does not send it again. The refund had to be held back unacknowledged, by a shard with too much unanchored.
- The trial of the second wrong id held twice. A teller's statements go by a map of their own, which learns of a move only when it reads that payer's statement.
- I expected a refund of a credit that a rebuild loses to pay twice. It was refused as `leg_returned`.

## The roll, on a quiet machine

A real 1858dafc rolled to 76c4afea, back, forward again, and switched, under load and with old tellers. All 150,083 payments were credited, and the worst step's p99 was 954 ms. So B64 holds in that one run, where the runs on a busy machine showed nothing.
