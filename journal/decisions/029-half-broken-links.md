# 029. Half-broken links

## The problem

At 64 shards the network lost most links of fourteen machines, and kept the rest ([026](026-from-four-shards-to-sixty-four.md#broken-links)).
Raft asks only whether a leader's colleagues hear it. Five such leaders stayed, and 382,270 payments were never taken. The
simulator had cut a node off from everybody, or a committee from the rest, and never a leader from the rest alone.

All that was timed below was timed in the simulator. **None of this has met that network.**

## A leader that others cannot reach

| option | why not |
|---|---|
| step down whenever a pull goes unanswered | A shard that is down would have every other one elect for ever, against P12. |
| compare how many standby links are up | It costs no message. But a link in use fails in 1.5 s and an idle one in 20 or more, so any death makes leaders look worse than followers. |
| every member pings every committee, always | Traffic grows with the square of the shards, and packets are what we are short of. |
| colleagues pass on all that the leader sends and gets | No election, but the transport would no longer vouch for senders, and each exchange would need its own detour. |
| hand over to whoever hears the node that the leader misses | Two members that each miss a different node pass the lead to and fro. |

We built none of those. Instead a leader makes a **survey** when something goes unanswered (`host/replica/lookout.rs`). It pings the committee
in doubt; then its colleagues ping whoever is silent; and only if they hear more do all five ping the whole ledger. The lead goes to
whoever misses the fewest. That is one measure for all five, so it cannot go round, and the dead count against all alike.

A false alarm costs ten small messages for each committee in doubt, at most once a second. To lose the lead, a leader must miss ten pings in 2.5 s from a node
that answers its colleague, whose reports wait in the same queue as those answers would. So a busy processor does not do it.

A lost link has two ends, and both complain. So a leader that misses only a little more than its colleagues waits ten seconds, by when the
broken machine has moved. Meanwhile it pulls from a follower of the source. It used to go back to the silent leader every second, and lose
0.9 s each time; now it only knocks there, until it is answered.

The main leader asks nothing of anybody, so it cannot miss an answer. Its followers tell it when a shard sends a candidate twice.

| cut off from all but its colleagues | a credit took | now |
|---|---|---|
| the source's leader | for ever | 3.2 s |
| the destination's | | 3.2 s |
| the main leader | | 3.5 s |

We also played the real case twice: 64 shards, with fourteen members, five of them leaders, each losing 70% of its other links. All five had
passed the lead on within 4 s. In a minute, two sound leaders did so as well in one run, and one in the other. About half of all leaders
pinged the whole ledger once, which is some 4,500 messages each.

## A client that cannot reach a leader

The nodes may all hear each other, so no survey helps. We meant to let followers hold watches for credits. But submissions need the leader too,
and one thing does for both: a follower **relays** the client's whole stream, with the client's token. The client asks for that when the
leader has been silent for 1.5 s and a follower still names it, and goes straight again when it answers.

## A prover that cannot reach the verifiers

Judging by the whole time until verdicts has a trap. That time is long for everybody when verifiers are busy, and the leader, who never
proves, would then look best. So only what a member waits beyond three times its quickest colleague counts against it.

Likewise a late proof is taken away only when a *later* one has had its verdicts. If all verifiers are slow, nothing is proved twice.
With one follower cut off from them, the longest wait for finality was 7.5 s. It is now 2.5 s once, and then 1.5 s. On an idle shard no
later proof comes, and the first such block still waits 6 s.

## A leader with a slow disk

It could acknowledge what three followers have synced, without waiting for its own disk. That needs no election, and would also hide short
stalls. But then a member's checkpoint could be ahead of its log in good times, and we would rather not loosen that for the sake of time.
So it hands over, once four syncs have each taken four times as long as the followers did, and 100 ms more.

Our first rule was "the commit index has been past my disk for 100 ms". With three slow disks it fired by chance, and under load
some entry would always be past it. The rule now compares times for the same entries. With four or five slow disks, nobody is elected.

## The piece that was too large

One seed in 100,000 (38615, at 0ae536e) counted `pieces_too_large`. It was a bug, though one that cost only time. A lone shard may fill whole blocks
with orders, and admission forgot that a piece is 16 bytes longer than its orders. Blocks there had 8,486 bytes, and one piece filled one to
within that. Every member left it out, its clients were told "unknown", and they sent it again. With the usual limits a piece is far
smaller than a block. Admission now leaves the room.

## Not mended

- On a channel that has gone quiet, a leader takes up to 10 s more to notice that its pull is lost.
- If no member of a committee reaches another shard's leader, credits flow, but that leader never hears how far. In the end it declines payments there as busy.
- Openings, moves and amendments are not relayed. The `Ledger` service of any node that reaches the leader takes openings.
- `kedge-lab chaos` cuts links at random, but has no fault aimed at this. The simulator has: `partition_some_links`.
