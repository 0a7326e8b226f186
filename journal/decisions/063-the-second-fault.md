# 063. How soon to excuse a silent seat

## The problem

A member that restarts needs a leader, or a roll call of every seat that is not excused. With a two-seat region lost, a restart takes the leader's majority away, and the roll call waits for the region.
Silent seats were excused after a minute. So for that minute, one crash among three survivors stopped a shard for as long as the region was away. At 64 shards there are 195 such survivors.

Excusing sooner has a price, which is [CO7](../bugs/co7-the-price-of-excuses.md): seats that were excused cannot stand in for a third that is then lost.

## Both, measured

One simulated run each, of two shards. The second fault lasts 20 s, so 20 s means "until it ends".

    kedge-lab regions second-fault --region b --shards 2 --rate 10 --seconds 20 --excuse-silent-ms N
    kedge-lab regions in-turn --region b --shards 2 --rate 10 --seconds 20 --excuse-silent-ms N

| Longest acknowledgement | 60,000 ms | 8,000 ms |
|---|--:|--:|
| b is lost, and 10 s later a survivor crashes and restarts | 20,488 ms | 162 ms |
| b is cut off for 10 s, and c is lost just as b returns | 120 ms | 20,447 ms |

Nothing is lost in any of the four.

## The choice

8 s. The settings differ only for a second fault that comes between the 8th and the 60th second of the first. One kind is a restart of any one process, which the load of a failover makes likelier.
The other needs a second region, or a third machine, to be lost and stay lost. We judge the first likelier, but have no figures for how often either happens.

The target of a crash after 10 s sets the upper limit. We took nearly all of it, so that short cuts excuse nobody. An election takes up to a second of it, since silence counts from the start of a term.

A survivor that crashes in the first 9 s still stops its shard. Its clients are now told that it needs an operator.

## Tests

Two tests spelled out the minute. One now sets it, and the other spells out the new default. Seven process tests that turn off the excusing of closed seats now also set the minute that they had.
