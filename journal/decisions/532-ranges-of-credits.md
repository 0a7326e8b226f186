# 532. Status checks from ranges of credits

**The problem.** A status check of a payment between shards made two linearizable reads in turn: the key at the payer's shard, and then its ticket at two members of the payee's. Once reads ride on rounds of 8 ms and frames leave on ticks, each read is a wait of its own. The median check took 26 ms where a balance took 18. The payment's own answer sent the ticket to the payee's leader as well, and again after each answer that left it pending.

**The floor** is one read, as for a balance, and nothing at the payee's shard for each payment.

**What was built.** A channel delivers in order, so a range and a few exceptions say which of its receipts are credited. A member extends its ranges as it executes, and the question `Credits` gives those that have changed since a log index. A teller keeps a table for each member that it asks. [The rules](../../docs/internals/keys.md#status-checks) say which tables an answer takes.

| Choice | Why |
|---|---|
| Tellers pull, and members push nothing. | A question in a frame costs about 1 µs. With a push, each link would hold state, and "sent after the check began" would need marks in the frames. A log index means the same after a restart, and a rebuilt shard begins far beyond the old one. |
| A table for each member, and none that is agreed | A change says nothing of the ranges that it leaves out. In a shared table, a liar could leave one out and move the cursor past it, and honest members would then confirm "in flight" by their silence. |
| A range carries all its exceptions, 32 at most. | Then a change replaces, and nothing is merged. With more, it begins later. |
| Freshness is by the id of the newest call when a read was asked for. | Two events can have one time. |
| The leader's table is apart from the others. | Any member answers reads, so a follower's word must not become a payment's own answer. |
| A table is fetched whole every 2 s, and is unusable after 4. | Otherwise a liar's ranges would outlive its replacement. Forgetting is always safe, so no answer rests on the clock. |
| Whatever the tables leave open goes by ticket, as before. | That path already hedges, outvotes, and follows returns and forwards. The new one needs no retries. |

**What it gained.** One build with switches, `scripts/cost.py --threads 3 --accounts 20000 --seconds 7`, one teller, `--reads 1,1,0.01`, on 24 cores of a machine with a load of 50 to 130. So compare a status check with the balance read of the same run. Waits are p50 and p99, in ms.

| Shards, a second | Path | Balance | Status | Members, µs | Teller, µs |
|---|---|--:|--:|--:|--:|
| 1, 4,700 | None needed | 15, 60 | 14, 42 | 191 | 158 |
| 4, 18,800 | Tickets | 18, 50 | 26, 60 | 190 | 97 |
| | Tickets | 19, 54 | 27, 63 | 199 | 101 |
| | Ranges, read on demand | 19, 52 | 18, 48 | 197 | 101 |
| | Ranges | 20, 60 | 19, 56 | 200 | 103 |
| | Ranges | 17, 47 | 16, 39 | 197 | 102 |
| 16, 18,800 | Tickets | 42, 101 | 60, 110 | 474 | 102 |
| | Ranges | 24, 67 | 22, 51 | 512 | 105 |
| 4, 5,000, blocks of 1.5 s | Tickets | 13, 32 | 20, 39 | 482 | 171 |
| | Ranges, read on demand | 14, 37 | 14, 34 | 466 | 168 |
| | Ranges | 14, 37 | 14, 31 | 479 | 170 |

A status check now waits as a balance does. With blocks of 1.5 s about a third of the checks are in flight. Reading the tables beside each read of keys, and not only on demand, took p99 from 34 to 31 ms there, in one run, which is within the noise. It is kept because it takes a round out of every such check, and sends no frame of its own.

**It saved no CPU.** I had expected it to. Frames had already made a ticket cost about a microsecond, and what is left is elsewhere.

**More shards.** At one rate in all, the teller's cost is the same with 4 shards and with 16. At one rate for each shard, members' is too: 191 and 198 µs with 1 and 4 shards at 4,700 each, and 479 and 512 µs with 4 and 16 at about 1,200 each, though the first of those had longer blocks. But the same load costs members 2.6 times as much on 16 shards as on 4. Those figures fit 0.5 cores for each busy shard, and 95 µs for each payment. The half core is rounds, frames and seals, which go by the clock. That is what stands in the way, and no change to status checks touches it.

**The simulator has teeth for it.** One member of each shard tells two tellers in three that everything is credited, or that nothing has arrived. No read may show a leg in flight that an earlier answer showed as ended. In seeds 0 to 49, a teller that took one member's word for a credit failed four, and one that said "in flight" from old tables failed one. The real one failed none.

**A shortcut that I did not take.** No receipt leaves before its shard has logged the anchor, so a fresh read that finds the block not final could say "in flight" without asking the payee's shard. That would tie status checks to the moment at which receipts leave, which is itself a target for speed, and the failure would be a wrong answer.

**What stays.** `Topic::Arrivals` and `Topic::Deliveries`, and the tickets in a leader's watches, now serve only exceptions and failures. A credit to an account whose opening is not final is told only later, and a range never takes an exception back. Polling for those by `Recall` would be five questions a ticket, each of which demotes its member. Tellers of 1858dafc need those watches too.
