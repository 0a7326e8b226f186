# 034. When all five disks are empty, or old

## The problem

An independent review emptied the five data folders of a shard that was anchored at about block 600,
and started its members. They held a roll call, agreed that nothing had ever happened, elected a leader
and reported themselves healthy. The shard then acknowledged a payment of 900,000 from an account whose
final balance was 750. Nothing logged a warning.

Five damaged disks are outside the assumed faults, and no design can bring the data back. But one
mistake causes it (a volume that is not mounted, a snapshot of all five machines), and the right answer
is to stop. Rejoining cannot see it: its five witnesses all tell the same story.

## Five empty disks: who says that a committee is new

| | a wiped committee | price |
|---|---|---|
| a marker that `init` writes into each node's folder of settings | starts again, because that folder survives the disk | none |
| `format` on each data folder, as in TigerBeetle | stays down | a command on each of 325 machines, and on each replacement. A start script would soon "format if empty", which undoes it |
| one request to the running committee, as in CockroachDB's `init` | stays down | one command for a ledger |

We took the third, as `kedge bootstrap`. It is one more rule of the roll call: five answers that have
never known a term are not a floor. A member does not remember the operator's word, so the word cannot
take effect later. An empty replacement needs nothing, since its colleagues are not empty.

The likely mistake is now to run `kedge bootstrap` on a wiped committee. Two things refuse that. The
operator's folder lists the committees that have had it, which covers a ledger that lost every disk.
And a member ignores the request once another committee has shown it an anchor of its own past, which
covers a stale copy of that folder.

## Five old disks: who can tell

Only the other committees. The main shard knows each shard's newest anchor, and each shard holds a
certified main block. So each side asks the other at every start.

**Wait for the answer, or not?** Waiting for ever would close the window, and break two promises: the
main shard could not restart while any shard was down (P12), nor a shard while the main shard was. Not
waiting at all would acknowledge payments in the first milliseconds of every such start. So a member
waits for `disk.rollback_wait_ms`, one second, from the moment that it has rejoined. It asks from the
moment that it starts, so where the other side is up, the answer is there before the wait begins.

**Is it the committee that lacks the block, or only this member?** A member that has just restarted
usually lacks the newest anchor. We first meant to compare heights in the leader alone, but a deposed
leader lags too, and followers answer reads. The test that is exact is a linearizable read that begins
after the anchor has arrived: a block is committed before it can be anchored, so the read's index is past
it. A member that has applied that far and lacks the block has proof. The member that *answers* makes
such a read too, or a ledger that lost all power would be satisfied by a colleague's old checkpoint.

**Halt how?** A process that exits is restarted by its supervisor, and tries its luck again. So the member
stays up, refuses clients, does not act as leader, and shows an alarm. It writes the anchor to its disk,
so that a restart out of reach of the others does not lift the halt.

We wanted to halt before the old committee writes anything, and could not. A header commits only to a
hash of its position in the log, so the log must be replayed to be compared, and replaying needs a leader.
The old disks therefore gain a term. If some of them were later mixed with the true disks, their log could
win the roll call. The runbook says to empty them, and never to mix.

## What was found on the way

A shard's leader used to put any certified anchor into the log if it had sealed that height, even with
another header. All five members then took themselves for faulty, and rebuilt in a loop. Such an anchor
now goes to this check.

Starting a new ledger now takes other draws in the simulator, and one existing test failed:
`a_prover_that_cannot_reach_the_verifiers_loses_its_block_and_sits_out_until_it_can`, with a wait of
2,397 ms against 1,650. It had passed by luck. A prover forgave an unreachable verifier after five
seconds and then relied on it again. Now it sends such a verifier a spare copy every five seconds, and
relies on it only once it has answered. That gave 1,997 ms, since the prover still relied on a verifier that
it had never tried. So after any failure, every verifier must answer a spare copy first. That gave
1,697 ms, because the prover could not reach the main shard's leader either, and its candidate waited for the
shard's leader to send it again. The leader now relays each candidate at once. The test is unchanged.

## The window that remains

See [guarantees](../../docs/concepts/guarantees.md#where-the-promises-stop). Payments that were acknowledged and not anchored when
the disks went back are lost without an alarm, since no other committee has heard of them. And a committee
that can reach nobody serves from its old state until first contact.
