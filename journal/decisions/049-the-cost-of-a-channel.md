# 049. The cost of a channel

## The problem

Every block sends a bundle to nearly every other shard. With 256 shards a bundle holds six receipts, or 300 bytes, and had over 1,200 bytes of
evidence. That is copied seven times: to the destination, to its four followers and to two verifiers. None of them may take another's word for it.

We had only arithmetic for this, so we first built `kedge-lab traffic`. A payment took 1.50 times as many bytes at 256 shards as at 64, and the target is 1.3.
[The tables](../runs/performance.md#traffic-between-nodes) have the rest, and [the records](../runs/results/traffic.jsonl) each kind of message.

## Shorter evidence

| in each bundle, at 256 shards | bytes before | now |
|---|--:|---|
| the path to the outbox's root | 264 | the same |
| the header | 339 | 10: the shard and the height |
| the path to the main block | 296 | about 170 |
| the main block and its signatures | 367 | once for the bundles that come together in a piece |

These four are worked out from the encodings. We counted them only together, and with the rarer settlements below: a further shard cost each block 10.5 kB, and now costs 4.3.

- A main block lists a **dispatch** beside each header that it anchors: the shard, the height and the outbox's root. A destination needs no more. The two are
  neighbours in the tree, so the source makes the dispatch's path from its anchor, and no message or log entry had to change for it.
- The listing has two halves. The few headers that a main block anchors are together in the first, so most of their path is empty, and is written so. The second has every
  shard's newest, for cuts. An anchor from that half has no dispatch, and a shard refuses it, or its receipts could never be delivered.
- Within a piece, a bundle does not repeat the main block of the one before it, and a batch checks those signatures once.

Evidence for clients has the same form and the same checks. Its path to the main block is a hash or so longer, so the published examples changed.

| not built | why |
|---|---|
| Only share the main block | By our estimate it left the ratio near 1.4. A main block anchors five headers at 256 shards, and their bundles do not all reach one round. |
| Hold bundles until all of their main block's have come | It adds to the credit wait. |
| Hash the header in two levels | Every client's checker would change, and the long path would stay. |
| Relays over a grid | They save messages, which were already within the target, and none of the six copies behind the destination's leader. They add a hop. |
| Let the main shard check that a block's sources are anchored | Its work would grow with the square of the shards. |

## Fewer pulls and settlements

A pull was answered once, so each bundle took two messages. It now **stands** for 2 s, or until a quarter of its window may be uncredited. Each answer says where the next will
begin, so a lost one shows as a gap. Pulls fell from 0.163 a payment to 0.033 at 256 shards. The empty answer after 600 ms stays, since it is how a silent source is noticed.
With `cargo test -p kedge-lab --lib receipts_flow_again -- --nocapture`, all sixteen waits after the loss of a leader were within 4 ms of those with pulls that do not stand.

A settlement is a log entry of over a kilobyte, and came from every destination every 2 s. A leader now settles with about 25 sources a second, but with each at least every
10 s or so. Up to 50 shards that changes little. Beyond, outboxes and checkpoints hold up to five times as many delivered bundles.

## Idle links

| option | |
|---|---|
| Every node keeps a link to every other | It is what we had: 10,000 connections a node at 1,024 shards. |
| Leaders keep links to every likely successor | Any follower may be elected, and it still grows with the square of the fleet. |
| Dial on demand, always | The network of [026](026-from-four-shards-to-sixty-four.md#broken-links) takes seconds to wake an idle route, and we have no run there without standby links. |
| **The first up to 64 shards, and the third beyond** | Failover at the sizes that we have measured is untouched, and no follower ever has many more than 660. |

So a larger ledger on such a network would fail over more slowly, unless `links.standby_shards` is raised. Elsewhere it pays a handshake. Neither has been timed.

## Wrong guesses

- That sharing the main block would be most of the cure, as the page on performance used to say. The header and its path were larger.
- That messages at 64 shards could only have got fewer. They are 6% more than at 8d2f77b, because of the probes of [044](044-slow-leaders.md), which nobody had counted.
  That target is **missed**. It would take 7% fewer rounds of the log.
  We tried probing every 500 ms instead of every 100, which by arithmetic just meets it. A leader with a slow network was then no longer replaced in time, and
  `a_slow_leader_transfers_once_and_promptly_and_leaves_no_outcome_unknown` failed, so the probes stay. Carrying them on the log's own messages would remove
  only the two fifths that pass to or from the leader.
