# 540. One link to each member, and one frame a tick

A teller made a gRPC call for each question. With one shard at 4,700 payments a second and their reads, the members' `clients` threads took 105 µs a payment with one teller and 412 with sixteen. The floor for serving tellers and looking keys up is about 9 µs: 750 frames a second at 14 µs, and a week's filters.

All figures are from `scripts/cost.py --threads 1 --accounts 50000 --run '--rate 4700 --reads 1,1,0.01'` with `--tellers 1` or `16`, in µs of CPU a payment over all five members. They are single runs of 8 s on a machine with a load of 50 to 110, so only neighbours in one table can be compared. The same build varied by 15% within minutes.

## Frames, alone

| Tellers | Build | Members | Of that, serving tellers | Tellers | Packets, teller to member | Status p99, ms |
|--:|---|--:|--:|--:|--:|--:|
| 1 | gRPC | 406 | 105 | 167 | 1.50 | 50 |
| 1 | Frames | 242 | 31 | 126 | 0.23 | 39 |
| 16 | gRPC | 934 | 412 | 889 | 13.69 | 42 |
| 16 | Frames | 470 | 76 | 384 | 1.18 | 27 |

| Choice | Instead of | Why |
|---|---|---|
| TLS with its own ALPN name | A stream of gRPC | A stream's messages pass three tasks at each end. It was not built, so this is from reading. |
| gRPC's own messages as payloads | A second encoding | The hot ones are the ledger's bytes in a thin wrapper already, and a new question works on links with no further code. |
| A question is a future in the link's one task, which runs gRPC's own function | Splitting that function at the backend | The checks stay in one place. It costs a one-shot slot for each question, but no task and no wake-up of a thread. |
| One thread for all links, which swaps vectors with the core | The `clients` threads | It can nap without delaying other callers. |
| The teller pulls | The member pushes ranges of credits | A question in a frame that goes anyway is nearly free, and links keep no state. |
| Lookups set the pace of batches | A gap for each | A payment then waits once, and not twice. |

The cadence is advice. A teller that ignores it is held back only by its token's limits, as on gRPC.

## What each later change gained

These ran after [reads began to share the log's rounds](../../docs/internals/architecture.md#reads). The last column divides the members' CPU by that of their sealing, archiving and storing, which none of this touches, to take out some of the machine's noise.

| Change | Tellers | Members, before and after | Relative, before and after |
|---|--:|---|---|
| The nap between swaps | 16 | 278, 272 | 12.6, 9.5 |
| All tellers ask the same three members | 1 | 199, 196 | 7.9, 7.9 |
| The same | 16 | 304, 270 | 11.7, 10.1 |
| Lookups that memory settles skip the lane, and the rest share a job | 1 | 162, 155 | 7.7, 8.0 |
| The same | 16 | 231, 273 | 10.8, 10.4 |
| Statements ride in frames | 1 | 162, 160 | 7.4, 6.9 |
| The same | 16 | 234, 255 | 10.0, 8.8 |
| Not taken: batches 64 ms apart, and not 32 | 16 | 290, 262 | 11.2, 10.7 |
| Not taken: frames 11 ms apart, and not 8 | 16 | 272, 262 | 9.5, 9.7 |
| Not taken: a nap of 4 ms, and not 2 | 16 | 290, 275 | 11.2, 10.5 |

Sharing jobs is within the noise. The last three each add to a wait for a few per cent.

## Wrong guesses

- **That frames stayed at 0.25 packets a payment because the ranking flapped.** A third of those packets were the gRPC calls of statements, which are one read in two hundred. With those in frames it is 0.16.
- **That the leader and one follower are the best two readers.** They cost the same as two followers. But the leader is a round ahead, so they differ on any account that is being paid, and the median balance took 17 ms against 15 for a status. Now accounts that two members agree on are also answered at once, while a third is asked about the rest.
- **That the leader should be the third member of a lookup,** as it was in the runs above. When it stops, a payment then waits for it twice, which a test showed. Only a frugal teller still asks it.
- **That the members' cadence was enough.** It bounds a member's frames and not a teller's. See [541](541-a-tellers-budget-of-frames.md).

## Where it ended

This is the whole tree at bb1680af, with the other speed work in it, in turn with 1858dafc under one generator, at a load of 30 to 70. Every balance was right.

| Shards, tellers, payments a second | Members | At 1858dafc | Tellers | At 1858dafc |
|---|---|---|---|---|
| 1, 1, 4,700 | 166, 165, 157, 164 | 466 | 114, 113, 109, 114 | 171 |
| 1, 16, 4,700 | 222, 194, 221, 253 | 1,309 | 432, 386, 404, 487 | 912 |
| 4, 1, 18,800, with `--threads 4` | 147 | 290, 371 | 90 | 132, 166 |
| 1, 2, 150,000 in bulk | 26 | 35 | 3.9 | 6.2 |

Two aims are missed. Sixteen tellers cost members 1.2 to 1.5 times what one does, and 1.4 at the median, against an aim of 1.3. At four shards members take 0.4 to 0.5 of what they did and the teller 0.55 to 0.7, against a quarter and a third. Of the 60 µs that sixteen tellers add, 33 are in the links' thread and 18 in the core. The bulk row is level once the machine's noise is taken out.

## What stands in the way

A profile of the links' thread is flat: its largest symbol outside the kernel is 3%, and the kernel is 29%. A frame costs it 40 to 100 µs on this machine, and not the 14 of frames in a burst, because each comes alone to a cold cache. So only fewer frames and wake-ups help, and those cost waits. Locking each teller's ticks to the log's rounds would halve them at no cost in the median, but a frame that just misses a round waits a whole one. It was not built.
