# 004. The Raft library, and how much of it we use

## The problem

Every committee needs Raft. We did not want to write it, and we needed three things from a library: no
I/O or clock inside, so that a simulator can replay it from a seed; writes that run while messages are
sent; and enough access to hold a member back after a restart ([007](007-rejoining.md)).

## The options

Measured in throwaway prototypes before the design, on a busy shared machine, with five nodes in one
process. Trust the ratio.

| | time an entry | shape |
|---|---|---|
| `raft` 0.7.0 (TiKV) | 9-24 µs | a state machine: messages in, messages out |
| `openraft` 0.10.2 | 110 µs, with simulated timers | async tasks that own their timers |

Both lost a committed entry when a node with a rolled-back disk voted, so neither spares us the rejoin
protocol. We chose `raft`, for its shape more than its speed.

It has costs. It brings protobuf 2, with the advisory RUSTSEC-2024-0437, and a bundled `protoc` that has
no Apple Silicon build. It panics on messages that it does not expect. It draws election timeouts from
an unseeded generator. We pin it to `=0.7.0`, because we rely on its public fields.

## What we keep of it

Votes, pre-votes, the lease against rivals, log matching, flow control, counting commits and handing
over. It is named only in `crates/committee/src/replica.rs` and the two files beneath that. These
choices came from reading its source; we did not build and time the alternatives.

| Part | Ours instead, because |
|---|---|
| Wire format | Protobuf never parses outside bytes, so the advisory cannot be reached. Messages that a peer should never send cannot be spelled. What would panic it is dropped first. |
| `RawNode` and `Ready` | We drive `Raft` directly. `Ready` holds back every message of a follower until its disk has synced. We hold only those that speak for the disk, so a slow disk delays no heartbeat or read. |
| Ticks | We never tick it. Deadlines let an idle member wake ten times a second and still stagger campaigns by 20 ms, and its random timeouts have no effect. |
| The leader's quorum check | Its check takes between one and two timeouts. Ours looks at every heartbeat. |
| ReadIndex | It rides on heartbeats, and each heartbeat reply makes the leader resend up to a full append to a follower that it is probing. Under many reads that is a flood. Our round is the same algorithm with its own two messages. |
| Snapshots | Checkpoints are large, travel in chunks, and may come from any peer. Raft is told only that the log now starts elsewhere. That also avoids a panic when it campaigns with a snapshot not yet applied. |

An entry is handed out only once it is synced on the member's own disk too. That keeps checkpoints
behind the log, but a leader with a slow disk slows its whole committee, and nothing deposes it for that.

## Failing over

The defaults are a heartbeat of 100 ms and an election timeout of 450 to 700 ms. The 450 lets a leader be
starved for 300 ms just before a heartbeat is due. Four things shorten an outage or prevent a needless one.

- A closed connection, or a new boot in the leader's seat, ends a follower's loyalty at once. The followers
  then campaign in turn, 20 ms apart. It takes three to win a pre-vote, so two false hints do nothing.
- Timers run on time awake. A gap of more than two heartbeats between calls counts as two.
- A member that has voted without result waits longer each time, up to four timeouts. An election takes two
  syncs, and without this the test with slow disks fails.
- A candidate that meets a rival in its first attempt tries again within two heartbeats.

These figures are in *simulated* time, with 1 ms for a message and 2 ms for a sync, over 100 seeds. They end
when the new leader has committed an entry, and leave out noticing a closed connection and finding the new
leader. `cargo test -p kedge-committee failover -- --nocapture` prints them.

| | median | slowest |
|---|---|---|
| First start, from the fifth member | 35 ms | 36 ms |
| Leader killed, followers' logs uneven | 19 ms | 59 ms |
| Leader restarted, no hint | 18 ms | 18 ms |
| Leader silent | 459 ms | 617 ms |
| Leader silent, syncs of 500 ms | 3.0 s | 7.1 s |
| A leader without a majority steps down and fails its reads | 750 ms | 799 ms |
