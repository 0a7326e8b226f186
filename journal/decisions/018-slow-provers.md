# 018. A second of CPU is not a second

## The problem

On 27 virtual machines (4 shards of two-core members, `peak` at 3,125 a second a shard), credit p99 was
1.9 to 2.5 s, where one large machine had given 1.6. No member used more than half of its two cores.

We guessed at the network and the verifiers. Timing each stage in the prover showed otherwise
(`--log kedge_shard=debug`; medians over each member's last six blocks):

| stage | most members | the worst three |
|---|---|---|
| from the seal to three endorsements | 11-24 ms | up to 30 |
| burning 1,000 ms of CPU | 1,070-1,230 ms | 1,310-1,930 |
| sending and verifying | 26-50 ms | up to 93 |

The budget for everything but the floor is 150 ms, and the burn alone overran it. There were two causes.

## The lowest priority was the wrong one

The prover ran under `SCHED_IDLE`. Linux counts a processor that runs only such a thread as idle, and
wakes other threads there as readily as on the one that really is. So a good part of the member's
messages were handled at the proof's expense.

Priorities were changed on the running nodes of a second, calmer set of machines, with 15 s of load for
each. There were two generators, and so two figures:

| the prover's thread | a proof takes, ms | credit p99, ms | acknowledgement p99, ms |
|---|---|---|---|
| `SCHED_IDLE` | 1,064-1,128 | 1,676; 1,673 | 8.8; 8.3 |
| nice 5 | 1,030-1,058 | 1,610; 1,616 | 8.0; 8.6 |
| nice 0 | 1,018-1,038 | 1,629; 1,611 | 73.8; 11.2 |
| nice -5 | 1,018-1,047 | 1,603; 1,605 | 8.5; 8.5 |
| nice 0, with a core to itself | 1,019-1,042 | 1,600; 1,604 | 8.9; 8.3 |

Two members that were sitting out (see below) are left out of the first column, and for nice 5 and nice 0
it covers eight members instead of sixteen. We did not find out what the 73.8 was. On the first set of
machines, nice 19 was no better than `SCHED_IDLE`.

At 20,000 a second a shard, credit p99 was 2,408 and 2,086 ms with `SCHED_IDLE`, and 1,961 and 1,972
with nice 0.

We chose nice 5. A negative priority needs root. Pinning suits only a node that has its machine to
itself. And when a machine is oversubscribed, heartbeats should still win.

## Some machines are simply slow

Three of the first twenty members lost a third to nine tenths of a core to other tenants, for minutes on
end. Taking turns gave each of them a quarter of its shard's blocks, and since blocks are anchored in
order, the next block waited too.

A committee needs three provers and has five members. So the leader now keeps each member's recent
lateness, and gives a block to the quickest that is free. It proves blocks itself if two followers are
slow and two are not; if nearly all are slow the cause is the load, and it stays out.

A member that sits out must be able to come back. Forgetting its lateness would cost a late block each
time that it had not mended. Instead it is given a colleague's block *as well*, every ten seconds. If it
is still slow it is overtaken and called off, and nobody has waited for it.

Not built: handing a proof over in mid-burn when it is seen to be running late. That would also cover a
machine that has only just turned slow, which now costs a block or two.

In the simulator, with two of four followers at half speed, the longest wait is under 1,650 ms once the
leader has seen each of them prove. On the second set of machines two members sat out, with proofs of
1,140 to 1,160 ms. We have no run with and without this on the same noisy machines.
