# 010. What goes in a shard's log, and what does not

## The problem

Besides orders, a member needs to know four things: which of its blocks are anchored, which receipts
it may forget, who is proving what, and how far behind each destination is. Each could be replicated
state, or something that every member finds out for itself. These choices were made by counting
messages and failure cases on paper, before there was a cluster to measure.

## Anchors: in the log

*Each member asks the main shard.* No entry is needed, and finality comes one log round sooner, about
2 ms of 1,550. But a member that replays its log, or returns with an old disk, then needs anchors of
any age. The main shard would have to index its whole archive by shard and height, and a shard could
not catch up while the main shard was down. Each member's archive would also hold whichever three
signatures it happened to be sent.

*The leader logs them.* Replay needs nobody, the archive is the same bytes in every member, and
"final" is linearizable for free, because it is just another thing that the log says. The main shard
keeps only each shard's last 32 anchors at hand, and a shard never has a block proved that is more
than 32 past its logged anchor, so that is always enough.

We log them. The cost is that a shard with no majority cannot release receipts whose blocks are
already anchored. They are delayed, and not lost.

The main shard does the same with its own signatures. Its leader hands out anchors the moment that
it has three, and logs them afterwards. That opened a gap: a client could hear "final" from a shard,
ask the main shard for the newest anchored height, and get the one before. So "newest" means the
newest main block that is *made*, and the answer waits for its signatures.

## Forgetting receipts: in the log, with evidence

The destination's leader could simply say how many receipts it has anchored. But then one member's
word, or one member's bug, would make another shard drop money. So the header's summary has a root
over the channel counters, the destination shows evidence for its counter every two seconds, and the
source's members each check it before they prune. A checkpoint keeps that evidence in place of the
receipts, so its outbox can be checked to be whole.

With 64 shards this is about 32 entries of 1.1 KB a second in each log.

## Proving turns: not in the log

The first idea was to name the prover in the seal entry, which would let it start without a further
message. But a member that replays its log would then start proving blocks that were anchored long
ago, and a takeover would need an entry of its own. Turns are only hints, since any member can prove
any block, so they are soft state: the leader announces one, the prover keeps saying that it is at
work, and a new leader listens for 0.3 s before it assigns anything that it inherited.

## Backlogs: the judgement is logged, the facts are not

Only the leader hears how far destinations have got, and those figures change hundreds of times a
second. It writes just its conclusion, the list of busy shards, in each piece. Execution stays the
same for every member and verifier, and a dishonest leader can do no more with it than decline
payments, which it could as well refuse.

A receipt that still waits for its own shard's anchor does not count towards the backlog. Otherwise
a slow prover here would have payments declined as "destination busy" when the destination is idle.
