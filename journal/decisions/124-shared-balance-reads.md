# 124. Balance reads share their questions

## The problem

A balance read cost its committee 440 µs or more, and the caller's HTTP call was only a tenth of that. The rest was a gRPC call from the door to a member, and a round to confirm the leader. All of it ran on the thread that carried Raft.

## The options

| Option | |
|---|---|
| A leader's lease | It needs no round, but trusts clocks. |
| The door asks its own host | It saves the gRPC call only for accounts of its own shard. |
| **Reads that overlap share one question** | It is in the Rust client, so doors gain too. A read never joins a question that is already out, so it stays linearizable. |

A lone read goes as before. So does one whose shared question fails or takes 500 ms, which keeps all handling of moves and failures in one place. Clients also have their own threads now.

## Gains

| The committee's CPU for a read, µs | before | after |
|---|--:|--:|
| `scripts/reads.sh`, one quiet pair: 16 connections | 461 | 181 |
| 256 connections, where the rate went from 3,900 to 12,900 a second | 436 | 75 |
| `kedge bench --rate 1000 --reads 20,0,0`, less a run with no reads; one run on a busy machine | | 11 |
| the same with `--reads 2,0,0` | | 117 |

## A wrong guess

That the door's own cost was in building axum's layers for each call, and in copying headers. Mending both gained 2% to 4%.
