# 012. Pushing receipts, or pulling them

## The problem

An anchored receipt must reach its destination's leader quickly, through failovers at either end, and never
faster than that shard has room. Channels are numbered, so anything may be sent twice and neither way can give
a wrong answer. The choice is about time, and about which end has to think.

We built both. Pushing is commit `fb52d90`, and `b1e8e49`, which undoes it and changes nothing else, is the
pulling that it was measured against.

- **Pull.** The destination's leader keeps one request waiting at each source, with a window. Any member can
  answer, since bundles carry their evidence. The leader holds a request for half a second if it has nothing.
- **Push.** The source's leader sends as soon as a block is anchored, up to a window past what it knows to be
  credited. The destination answers each message with where it stands. A source that has anything unsettled
  asks for that every 100 ms.

## On real processes

    kedge-lab scenario hot-merchant --proof-ms 50 --rate 30000 --seconds 20 --accounts 200000

Three shards pay one account, and then do so again while each of the four leaders is killed. Proofs are cheap
here so that the ledger fits on 12 cores; another ledger was running on the other 16. The wait from final to
credited is the channel's own part. It is one run of each, and every balance was exact.

| p50 / p99 / most, ms | push | pull |
|---|---|---|
| final to credited, `peak` at 5,000 a second | 4 / 9 / 10 | 3 / 9 / 10 |
| the same, 30,000 a second to the merchant | 18 / 55 / 60 | 18 / 63 / 67 |
| the same, with the kills | 16 / 36 / 40 | 19 / 56 / 70 |
| due to credited, no kills | 520 / 781 / 851 | 509 / 770 / 821 |
| due to credited, with the kills | 504 / 773 / 902 | 510 / 776 / 864 |

Pushing's tail is shorter by 8 to 20 ms, but its own two runs differ by 19. A payee could not tell them apart.

## When a leader is lost

    cargo test -p kedge-lab --lib receipts_flow_again -- --nocapture

In the simulator, a lone payment with a proof of 1 s is credited after 1,037 ms by push and 1,031 by pull. A
leader is then lost 500, 700, 900 or 990 ms into the proof:

| wait, ms | push | pull |
|---|---|---|
| the source's crashes | 1,040; 1,034; 1,037; 1,032 | 1,033; 1,032; 1,028; 1,054 |
| the destination's crashes | 1,054; 1,057; 1,059; 1,052 | 1,033; 1,033; 1,035; 1,036 |
| the source's loses power | 1,040; 1,141; 1,366; 1,429 | 1,153; 1,654; 1,655; 1,654 |
| the destination's loses power | 1,357; 1,357; 1,359; 1,507 | 1,034; 1,173; 1,344; 1,494 |

Whichever end starts the exchange recovers at once from its own failover, and has to time out the other's. Each
wins one case by 0.3 to 0.5 s, and pulling has the worse worst case, by 0.15 s.

## Why we kept pulling

The numbers did not decide it. These reasons did, and they are argued, not measured:

- **The shard that can be flooded sets the pace.** It names the window in each request, from its own setting.
  With pushing, a destination's memory depends on every source's setting and good behaviour.
- **Any member of the source can answer,** so anchored receipts can leave a shard that has no leader. Pushing
  needs one, or five members that all push.
- **One end keeps the cursor.** Pushing keeps it at both, with a flag to rewind after a gap, and is 39 lines longer.

## Wrong guesses

- That pushing would be quicker by a round trip. A pull is already waiting when the anchor comes.
- That pulling needs no help from the source. With 64 shards, renewing 63 idle pulls twice a second cost a leader
  3.3% of a core, where an idle pusher sends nothing. Quiet pulls are now held for ten seconds, and the source
  nudges a destination that is not pulling ([017](017-threads-that-wake.md#idle-shards)). That is a small push,
  and it used up most of pulling's lead in simplicity.
