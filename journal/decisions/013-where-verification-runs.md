# 013. Where verification runs

## The problem

Every block's proof must be checked before it is anchored, and the main shard is the one thing that
all shards share. A proof of 1,560 transfers is 1 MB, and took about 28 ms of CPU time to receive and
verify. At two blocks a second, 64 shards make 128 of them a second, and 256 shards make 512.

The targets, from a finished proof to its anchor: a p99 of 100 ms at 64 shards that does not grow, and
150 ms at 256 with verifiers added in proportion.

## How it was measured

`kedge-lab crowd` runs real main members and verifiers, and plays the shards with real proofs that it
made beforehand. [journal/runs/overload.md](../runs/overload.md#a-crowded-main-shard) says how, and what is left
out. The commands are those there, with the flag that each row gives, at commit `a82337f`. The measured
build was made just before that commit was rebased, and had `runtime.workers = 2`, then the default.

It ran on 28 virtual machines (AMD EPYC, round trip about 1 ms, traffic through tunnels that use the
machines' own cores): 5 main members of 8 cores, 15 verifiers of 4, and 8 players of 4. Each row is
**one** run of 30 s after 5 s of warming up. CPU and network are each main follower's own count; the
leader used up to 0.25 cores more.

## Who verifies

| shards | who verifies | flag | p50 | p99 | cores | MB/s in |
|---|---|---|---|---|---|---|
| 16 | two of the five | | 34 ms | 78 ms | 0.41 | 14 |
| 64 | all five, and three must accept | `--everyone` | 46 ms | 98 ms | 3.59 | 134 |
| 64 | two of the five | | 41 ms | 79 ms | 1.48 | 54 |
| 64 | two of 10 | `--verifiers 10` | 39 ms | 84 ms | 0.86 | 27 |
| 256 | two of the five | | never | never | 5.89 | 717 |
| 256 | two of 20 | `--verifiers 20` | 45 ms | 129 ms | 1.70 | 54 |

The first row of 64 and the first of 256 had `verifier.threads = 8`. The rows of 64 share one ledger,
and those of 256 another; `--ask 5` left the added verifiers out.

Having everyone verify everything just meets the target at 64 shards on eight cores, though the last
third of its run did not (104 ms). It takes a gigabit a second into each member, and adding machines
cannot help it. At 256 shards it would need 14 cores and 4 Gbit/s in each, so it was not run. It is the
stronger design, since a majority of main members has checked each block itself.

**We kept two verifiers to a proof.** A verifier's load is then the same at 256 shards with 20 as at 64
with 5. What is left for a main member is small: 0.26 cores more than a bare verifier at 512 headers a
second, and 0.40 for the leader, which sends 4 MB/s of anchors.

## How many headers to a main block

At 256 shards with 20 verifiers:

| | flag | main blocks a second | p50 | p99 | follower's cores | leader's |
|---|---|---|---|---|---|---|
| all that are ready, every 10 ms at most | | 98 | 45 ms | 129 ms | 1.70 | 1.84 |
| one each, pipelined with no pause | `--set one_header=true` | 512 | 51 ms | 263 ms | 1.94 | 2.19 |

**We kept batches,** but by less than we expected. Single headers nearly doubled the main shard's own
work, from 0.40 cores to 0.75 at the leader, and that work grows with the square of the shards, because
every main block lists them all. The difference in p99 is not to be trusted: see the tails, below.

Both losers are in commit `a82337f`, and `d4b8dc2` takes them out.

## One proof on several threads

Signatures are most of a proof's cost, and can be checked in any grouping. A verifier now deals them to
a pool, in shares of at least 384. The pure crates only call `Cpu::check_pieces`, and the node supplies
the threads. At 64 shards on the five:

| | accepted, p50 | anchored, p50 | p99 | cores |
|---|---|---|---|---|
| `--set runtime.signature_threads=1` | 39 ms | 49 ms | 83 ms | 1.35 |
| the default | 29 ms | 41 ms | 79 ms | 1.48 |

The target is met either way. We kept it for large blocks, where the signatures' share is the same and
the time is longer; that gain is reasoned, not measured.

## What failed, and wrong guesses

**We expected to have to mend the work for each header that grows with the number of shards:** the
supply is summed over all tips, and the listing is hashed afresh. At 256 shards all of it is within the
0.4 cores above, so it stays simple.

**Too few verifiers collapse, and do not merely queue.** With five for 256 shards, 8,033 of 17,920
blocks were never anchored. A full queue held a proof for longer than its prover's patience, so each
proof was sent 8.5 times, and the verifiers spent nearly half their time on copies. They judged 925
proofs a second, enough for 90% of the load. Real shards would seal larger and rarer blocks once 16 were
unanchored, which played ones cannot. [011](011-backpressure.md#too-few-verifiers) says how it was mended.

**The tails are not the main shard's.** Every run had a few proofs that took 0.2 to 1 s, even at 16
shards on idle machines. They came in bursts, mostly before the verdicts, and the one player that we
looked at had counted 230 TCP timeouts, so we put them down to the tunnels. At 256 shards they decide the
p99: the thirds of the run that met the target had 135, 330 and 88 ms. A first attempt, in which two of
the eight players missed the start, had 386 ms with only 192 shards playing. So 256 shards met the
target once, and we would not promise that on this network they always do.

**The first second is slow,** by up to 0.7 s at 256 shards, while 1,280 members and 20
verifiers dial each other. That is why there is a warm-up. A new main leader has the same dialling to do.
