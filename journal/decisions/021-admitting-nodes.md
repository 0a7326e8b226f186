# 021. Admitting nodes to a running ledger

## The problem

Every node read who exists from the genesis, in the links, the inbox, the prover and the main shard's
checks, and where they are from a file that the operator copied to every machine. On 325 machines, one
new address was 324 copies. These choices were made on paper, by counting failure cases; the figures
are at the end.

## What a node believes: the operator, or the main shard

*The operator's signature.* Amendments are numbered and signed, so they could be passed around as they
are, even with the main shard down. But an operator whose request times out, or who has two terminals,
can sign two amendments with one number. Only one is made. Nodes that took the other would hold other
keys for a shard than the main shard does, for good.

*The main shard's.* Main blocks already had a root for the registry, so the amendments became further
leaves of that tree, and the evidence is the whole roster with one certified main block. No format that
clients check had to change. We chose this. The simulator races such rivals, and either may win.

The whole roster is sent, not the difference. That is 160 bytes for each shard and about 400 for each
admission: 33 KB for a ledger that grew from 4 shards to 64, once for each node and change.

## How it spreads: shards' logs, or gossip

*An entry in each shard's log* would make the roster replicated state, safe across restarts for free.
But verifiers have no log, a shard without a majority could not learn the very address that would give it
one, and a new committee would need its log before it knew that it had been admitted.

*Gossip, and a file.* Nothing that a shard executes depends on the roster: bundles and moves carry their
own evidence. So members may differ in it, and it needs no consensus. Two nodes compare editions, and the
one ahead sends evidence. It costs an idle node one message of a few bytes every 5 s.

A node compares only with main members and colleagues, with whom it has links even when `links.standby`
is off. That leaves a node that slept while all its contacts moved,
so main members also go round everybody. At first they only said their edition, as everybody
does, and the test for that case failed: such a node hears them, and has no address to ask at. Now they
send the evidence unasked. With 325 nodes a round takes five minutes, and it is only the last resort.

## Who may open a link

The links used to turn away any certificate whose name was not in the genesis. Checking the roster there
instead fails for a late shard's member with an empty disk and the main shard down: its colleagues are
strangers to it, and they are the only ones who can tell it otherwise. So the authority's certificate
opens a link, and the host drops all but gossip from a name that it does not know. The simulator runs
that rule, which it never could while the links had it.

## The file of addresses

*The ledger always wins* is simplest, but if three main members move at once, nothing can ever be amended
again. *The file always wins* makes amendments useless. So a file says which edition it is as of, and only
later amendments overrule it. A hand-made file is the last resort, and `kedge dev` uses the same rule when
it has to resume on other ports.

## How many shards a cut has

A client used to count a cut's anchors against the genesis. A count in the main block would have changed
all evidence, and fetching the roster of each old height would need an index. The listing is sorted by
shard, so the last anchor's own path shows that nothing comes after it.

## What it showed

`kedge-lab sim --seeds 0..4600`, before buckets could move, admitted 1,980 shards and 981 verifiers and
relocated 1,016 nodes in the middle of its storms. Beside them went 1,534 forged amendments, 1,476
replayed ones and 712 rivals, of which 251 won, and 2,020 forged rosters. No seed failed.

In `kedge-lab scenario grow`, preparing, starting and admitting two committees under load took 0.39 s.
[growing.md](../runs/growth.md#what-it-costs) has the rest, with the one target that was missed.

One case is left to the operator. If a main member moves, and the whole main shard then loses power before
any colleague has written the new roster down, they need all five to start again and cannot find the
fifth. `--files-only` gets out of that, and the simulator assumes that it was used.
