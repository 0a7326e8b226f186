# Testing with real faults

    cargo build --release --workspace
    target/release/kedge-lab chaos --seconds 180 --seed 1

This starts 21 processes and later five more, loads them, moves their buckets, breaks them, and
tests all that the clients were told against every promise. The test was written from the promises and
the public interface, by somebody who had not read the transition function or the shard's code. It has
three parts, and the first two also serve a ledger on other machines, whose faults come from outside:

| | |
|---|---|
| `kedge-lab record --cluster F --seconds T --seed K --out FILE` | loads a ledger, and writes a **history** |
| `kedge-lab check FILE [--json]` | tests a history, and names each broken promise and the operations that show it |
| `kedge-lab chaos --seconds T --seed K [--json]` | starts a local ledger, and does both while it injects faults |

## The promises, and the rule for each

A history ends with the whole ledger: each shard's feed, every anchored height, and the accounts at
genesis. The checker has its own types and arithmetic, and **replays** that from genesis. A shard's
state is always a prefix of its feed, so each answer must be true of some prefix, and tells how long
that is at least, and often at most. An answer that came before a call was made must not need a longer
prefix than that call's answer allows. That is the **real-time rule**, and it is linearizability. The
same rule holds for the anchored height.

| Promise | The rule |
|---|---|
| **P1** Acknowledged only once on a majority | A client cannot see disks. It shows as P3 when two disks are destroyed, and as P10. |
| **P2** Final only once anchored | Each notice of finality needs an anchored height that includes the block. A height that is named must include it. No main member may afterwards give a lower one as the newest. |
| **P3** No acknowledgement or finality is rolled back | Every record that anyone was shown is in the final feed, the same in place, content and time. Every cut that anyone was shown is the final one of its height. No cut names an older block than the one before. The newest height never goes down. |
| **P4** Balances and receipts in flight equal the supply | At *every* anchored height, the headers' totals add up to the supply and equal the replay's. Each audit gives exactly the replay's accounts and receipts in flight. |
| **P5** Each credit once, and only after its debit is final | Each channel delivers exactly what was sent, in order. A credit is anchored later than its debit. Once any answer shows a credit, no main member gives a newest height that lacks the debit. |
| **P6** Nonce order | In the replay, each payer's nonces count up from 0. |
| **P7** Reads see what was acknowledged, at any member | The real-time rule, for accounts, statuses, deliveries, statements and feeds. It covers all clients, not just the writer. |
| **P8** Reads at an anchored height are consistent | Accounts, exports and evidence of balances equal the replay at the blocks that the cut names. |
| **P9** An invalid block is never anchored | Every record passes the replay. No node here lies, so the real test is [`kedge-lab tamper`](verification.md). |
| **P10** No write without a majority; credits delayed, never lost | No order is both first sent and acknowledged while the runner knows that its member has no way to a majority. In the end every receipt has arrived. |
| **P11** A member with an old or empty disk catches up first | It shows as P3 and P7, because members are asked all through their restarts. Once healthy, each must give its whole history by itself. |
| **P12** A stopped shard stops no other | When a healed ledger loses one shard's majority, the fault is held until every other shard has anchored a new block. |
| One nonce, one answer | A resend, at any time and by any route, gets the original record. A different order gets a conflict that shows that record. Of a payment and its cancellation, one wins. Opening an account again changes nothing. |
| Refused means no effect, ever | Each order in the ledger needs an attempt that was not refused or forged, and cannot be seen before the first such attempt began. An unknown attempt may take effect at any later time. |
| Payments, declines and returns | No overdraft and no zero amount. A decline takes its nonce, moves nothing, and its reason is true. A payment to nobody comes back once. A good request is never rejected for good. |
| Credited means spendable | Poor accounts read their balance and spend all of it. A decline for lack of funds would fail the replay. |
| Statements and the feed | A page is exactly the next records from its cursor, with the right running balances. Its `next` skips and repeats nothing. One that says it is the last is held to the real-time rule. |
| Evidence; damage is never served | Evidence is valid against the genesis, and shows what the replay has. No reply fails the client's checks. |
| A bucket moves whole, when ordered | A hand-over comes first in its block, at the bucket's home, with the next epoch and the replay's total, and needs an order for that epoch and destination. It is adopted once, unchanged, and anchored later. An acknowledged move has happened. |
| It has one home at a time | Only its home debits, credits, returns or shows an account as it stands; a former home forwards. A receipt goes only to a home that its own shard handed the bucket to, or whose adoption is anchored, and never to an older one than before. |
| An account survives its moves | It is replayed from home to home, so every rule above holds across them. A page of a statement has one home's lines. An audit has exactly the buckets in flight, with their accounts as they left. A shard is in every cut from its admission on. |
| The ledger heals by itself | With all faults undone, every node is healthy and every move is adopted and every shard that has accounts moves on within `--patience-seconds`. No node ends by itself. No log tells of a panic, a differing root, a twin, or a bad proof or checkpoint from a colleague. |

The checker's own tests spoil two good histories in each of these ways, and ask for the right promise and
reason: `testing/lab/src/check/tests/`. [The journal](../decisions/009-what-the-fault-runner-found.md)
says which planted bugs the whole runner catches, and what it has found.

## The clients

The recorder opens 768 accounts of its own, funds a third of them from the treasury, and opens more
as it goes. So it needs the operator's cluster file, and the ledger may have a past and carry other
load, as long as that ends when the recorder's does. Each account is a client, and a few are far
busier than the rest. `--rate` is up to 3,000 orders a second by default.

- **Writes:** payments alone, in batches, and in bursts with their nonces shuffled; rival payments,
  cancellations and copies racing for one nonce; overdrafts; payees that do not exist, or are just
  being opened; forgeries; old submissions sent again; batches of payers who share a key and not a home.
  A fifth have a deadline that ends in mid-fault. Half of what fails is abandoned, and its nonce is used
  for something else, so that a false refusal shows.
- **Reads:** accounts, statuses and deliveries, mostly of the newest payment; the feed and statements,
  with one cursor carried from member to member; cuts, balances at a height, evidence and audits.
- **Moves:** two operators each take up to a hundred or so buckets, mostly busy ones, through one to four
  moves in a row, and then send an old order again. Clients must find out for themselves, so former homes
  go on getting orders and questions. `--movers 0` leaves the buckets alone.
- **Routes:** the Rust client with its retries, single attempts at a named member, and any node's
  `Ledger` service. Questions keep coming whether or not earlier ones were answered.

Then comes the **calm**. Payers cancel every nonce that is still unknown. Once all nodes are healthy
and all is final and delivered, every member gives its whole feed, every statement and four exports,
and every main member gives every cut. Every account is also read at those four heights.

## The faults

`kedge-lab chaos --help` lists the 30 kinds, and `--faults` picks among them. One to three are in force
at a time. Half the time the ledger must then heal before the next; otherwise they follow at once.

| | |
|---|---|
| SIGKILL | a leader, either side's leader in mid-move, provers, the main leader, verifiers, a majority, a committee, every node |
| SIGTERM, SIGSTOP | a leader; and for SIGSTOP, followers or a majority |
| cuts | a leader isolated, muted or deafened; a committee split or bridged; a shard from the main shard or from other shards; the clients from a leader; a third of all links; slow links |
| disks | wiped, swapped for an earlier copy, or with bits flipped in any file, also while the whole committee is down. At most two seats of a committee are damaged, and a seat is damaged until it reports healthy. |
| ambushes, each played alone | a leader that wakes, cut off, after it has been replaced; a majority made of two members that lagged and of members whose disks have forgotten |

A third of the way through, one more committee is started and admitted, in the middle of a round of faults.
From then on it gets buckets and faults like any other.

Every connection passes through a relay in the runner, at an address that only its dialler knows, so
cuts need no privileges. A cut either closes connections, or holds their bytes in silence and delivers
them late. Checkpoints are taken every 128 KiB of log, so a member that was down for seconds needs one.

A run that fails keeps its history, logs and disks, and says where. The seed fixes the order of the
faults but not the timing, so a failure may not come again.

## The latest check

The newest verdicts are those on [every promise](promises.md), which [are kept](results/README.md) by commit. The runs below are older, and passed with bugs that those later runs show.

An independent review added a third ledger to [the check over HTTP and gRPC](../../testing/review/README.md), and ran the whole check after the last fix, at 1db213a,
in a release build on one busy machine. **In 671,111 calls on five ledgers no promise was broken.** [The summaries are kept](results/review.jsonl).
Beside the older faults, these runs had:

| | Times |
|---|--:|
| a leader commits while its disk is stalled, is killed, and two of the three holders forget | 12 |
| a stalled leader has only two followers; two disks stall, and then all five members die | 4; 6 |
| two seats of every committee are killed or paused at once, leaders included | 12 |
| a prover is lost while backups are made | 10 |
| every node is killed, some stay dead, and `kedge switched-off` is run | 12 |
| a replaced machine wakes; shares an address and splits its committee; wakes with another | 6; 4; 4 |
| a committee loses power between `kedge replace` and the new machine's start | 8 |
| a forged signature among good ones is refused | 1,235 |

Before that commit it found one bug, which lost no money: a new leader could seat a replacement that had just been stopped, and so fence the one that
took its place. [The journal](../decisions/027-an-independent-check.md#with-stalled-disks-power-cuts-and-generations) has that, and each run.

Those runs never gave an operator's command beside a damaged disk, and so missed [several ways](../../docs/internals/rejoining.md#why-it-works) to lose a payment.
The simulator's storms now name a machine that is dead, or only cut off, while a colleague comes back old or empty. The committee's random
schedules do so too, and also name too many seats, and take the last resort.

They did not cover separate machines, any time, tokens' shares of a busy shard, the budget of memory, a stall with 32 MiB unsynced, more than three shards,
or the signature library for processors without AVX-512 IFMA. `kedge-lab chaos` was not run again.
One change to the nodes came later: heavy blocks no longer have their proofs backed up.

### With segments and excused seats

An independent review widened [the check over HTTP and gRPC](../../testing/review/README.md), and ran it on twelve ledgers at 860574c, a213b67 and
ecf2f0a, in debug builds on one busy machine. **In 1,057,414 calls no promise was broken,** of which 243,740 were at ecf2f0a.
[The summaries are kept](results/review.jsonl). A thirteenth ledger was stopped as it started, for lack of time.
Leaders cut at least 14,198 blocks into segments. Provers and gatherers were killed or paused 58 times in a segment, and 73 times in a whole proof.
The runs also had five empty or old disks, full disks, excused seats, moved leads, salted orders and replays: [the journal](../decisions/027-an-independent-check.md) lists each.

The same check was repeated after the last fix, at 62769db: `--quick` and `--pruned` broke no promise in 89,207 more calls. A full run there
was interrupted after eight minutes, for lack of time, and was never judged.

The review noticed that `kedge bootstrap` could exit with 0 and no warning in the first moments after a wiped committee started, though the
committee stayed down. That has since been mended: the command now succeeds only when every committee has a leader.

They did not cover:

- zones, or slow leaders;
- separate machines, real losses of power, or any time, such as that of a replay;
- the readers' limits other than that on streams, `safe_to_stop`, or that moving a lead fails no payment;
- five old disks that can reach no other committee, which no promise covers.

### The changes to the tests

An independent review read every change to an existing fault test, oracle, forger or harness between 371977f and 7378ece. Three had become weaker, and are mended:

- The committee's harness no longer asked that an entry be on a member's own disk, and its count of three copies included damaged machines. It now also asks that three seats have really synced each entry.
- The simulator's cost oracle took a proof as paid for, however cheap, if a liar had swapped one of its block's segments. No verifier may now accept such a proof.
- A bound on credits between distant zones had been raised from 1,780 to 1,794 ms after it failed. It is 1,780 again, and holds.

One change of workload stays: `kedge-lab scenario` now proves blocks whole on a machine with fewer than five cores for each shard, so there it needs `--segments 4` to test segments.
The rewritten planted bug `credit-before-anchor` failed 19 of the simulator's first 24 seeds. The review also read the new code for batches of signatures, shipments and Merkle proofs,
and found no input on which honest nodes would disagree or panic. That was a reading only, and did not cover the arithmetic of the signature libraries.

A later independent review read two tests that were changed after they failed. The simulator's oracle had rightly come to allow a genuine proof that two liars put together between them,
but it then missed a planted verifier that takes one endorsement twice, so it now also asks for the endorsements and enrolment that honest code gave the proof.
The check over HTTP and gRPC now gives each tap a process of its own: by a reading alone, it makes the same forgeries, and no limit is looser.

### Before that

An independent review ran `kedge-lab chaos --seconds 120` at 0eb0138, with seeds 7301, 7302 and 7303, in a release
build on one busy machine. **In 1,903,395 operations no promise was broken.** There were 173 faults,
of all 30 kinds, and each run admitted a committee. Buckets moved 12,505 times, and 33,491 receipts were
forwarded. No run was repeated. [The journal](../decisions/009-what-the-fault-runner-found.md#while-buckets-move)
has the earlier runs, and [the last section](#what-this-does-not-test) what was not checked.

It also ran [the check over HTTP and gRPC](../../testing/review/README.md) at 0eb0138: [three times](../decisions/027-an-independent-check.md#after-the-last-fixes) on one machine,
with 495,998 calls, and once on [21 virtual machines](#over-http-while-buckets-move), with 227,442. No promise was broken there either.

The histories and checkers' reports of these runs are lost, and so are those of the runs on separate machines below.

## On separate machines

Make a ledger with trial accounts ([running.md](../../docs/operating/deploying.md)). Run this on a machine
that no fault will touch, and end the faults a little before the load ends:

    export KEDGE_CLUSTER=ledger/cluster.toml
    kedge bench --workload peak --rate 4000 --seconds 192 --outcomes outcomes.csv &
    kedge-lab record --cluster $KEDGE_CLUSTER --seconds 200 --seed 1 --out history
    wait && kedge audit && kedge-lab check history

A loss of power must drop what was not synced, and killing a process does not. Use a power switch, a
virtual machine's forced stop, or `echo b > /proc/sysrq-trigger`. `tc netem` delays and loses packets,
and a cgroup's `io.max` slows a disk. In the runs below, the history grew by about 4 MB a second.

An independent review did this at f000ca0, on 15 virtual machines of two cores and one of eight for the
clients: two shards, 20,000 trial accounts, and default settings. Its loss of power killed the node and
dropped the disk's unsynced writes, and the node was started again about two seconds later. There were
four runs, each on a new ledger. **In 3,081,198 operations no promise was broken.** Every audit passed.
All 2,614,108 of the bench's payments were credited, and each trial account ended as they implied.

| Fault | Times | A shard acknowledged nothing for |
|---|--:|---|
| power: one member | 25 | a follower or the main leader, under 0.25 s; a shard's leader (5 times), 0.35 to 0.63 s, but once 3.2 s |
| power: three of a shard, and one of each other committee | 4 | 2.5 to 3.2 s |
| power: three main members, and one of each shard | 2 | 0.5 s at most; finality stopped for up to 2.9 s |
| power: a whole shard | 4 | 2.7 to 4.0 s |
| power: the whole main shard | 6 | under 0.15 s; finality stopped for up to 3.3 s |
| power: every node | 5 | 3.2 to 5.1 s |
| power: a shard's members in turn, and two lose their disks | 1 | 4.0 s |
| power: every node, with disks of 100 operations a second | 1 | 7.9 s |
| the same, and two of each committee lose their disks | 1 | 12.2 s |
| a leader's disk does 10 operations a second, for 10 s | 1 | up to 1 s, again and again |
| *with three sites 20 ms apart, and seats placed 2, 2 and 1:* | | |
| a site is cut off, for 8 or 12 s | 2 | 0.7 to 1.0 s |
| a site loses power, for 5 or 8 s | 2 | 0.5 to 0.6 s |
| 3% of packets lost, 2% reordered and 1% doubled, for 30 s | 1 | 0.26 s, and that alone caused no election |
| a follower's machine is destroyed, and [replaced](../../docs/operating/replacing.md) | 2 | under 0.2 s; healthy 0.5 s (main) and 5 s (shard) after its start |

The times are gaps between the bench's acknowledgements, and include the time without power. The median
machine was 57% busy, and the busiest 88%. Such machines differ in speed by up to a factor of two.
[The journal](../decisions/009-what-the-fault-runner-found.md#on-separate-machines) explains the 3.2 s, and
what it took to catch a planted bug.

Not tried there: torn sectors, disks that lie about a sync, a replacement at a new address, a site that
is lost for good, and clients that are far from the sites. Nor were a third shard and moving buckets, which
the next run has.

### Over HTTP, while buckets move

At 0eb0138 an independent review ran [the check over HTTP and gRPC](../../testing/review/README.md#on-separate-machines) once, on 20 virtual
machines of two cores and one of four for the clients. It had three shards, and about eight minutes of faults. All the while
an operator moved buckets, revoked tokens and audited, and shard 2's disks did only 400 operations a second.
**In 227,442 calls no promise was broken,** and no node panicked. Buckets moved 285 times, and 22,715 receipts were forwarded.
Of those moves, 111 were of a bucket of over 20,000 accounts, which was in use while it was copied.

| Fault | Times |
|---|--:|
| power: one member | 6 |
| power: a whole shard | 9 |
| power: the whole main shard | 1 |
| power: every node | 4 |
| a member comes back with an old disk; with an empty one | 9; 3 |
| a member's disk is full, for 4 s | 4 |
| two members of every committee are cut off, for 5 s: both ways; one way | 3; 4 |
| a shard is cut off from the other committees, for 5 s; the main shard is | 2; 1 |
| a shard's packets are late, 10% lost, 10% reordered and 5% doubled, for 6 s | 7 |
| all four leaders are paused, for under 2 s | 3 |
| a shard's clocks jump an hour ahead, and back after 4 s | 7 |
| SIGTERM: one member | 8 |

The load was light. At the end of each half, the median machine was 42% and 43% busy, and the busiest
53% at most. Nothing was timed. [The journal](../decisions/027-an-independent-check.md) has what else was not checked.

## What this does not test

- **Power loss, in `chaos`.** A killed process's unsynced writes still reach the disk, so a missing `fsync`
  passes. So do full disks and wrong clocks. Those need the simulator, or separate machines.
- **Lost packets.** A relay's own TCP acknowledges what it holds, so a silent cut looks like a paused
  peer, not like a dead route.
- **Speed.** Nothing here fails for being slow, short of the patience.
- **The `Wallet`** and `PayStream`, which are layers over what is recorded.
- **Some of growing:** buckets of more than a few accounts, openings that part, `kedge rebalance`
  itself, admitted verifiers and changes of address. The relays need the new committee's addresses in
  advance, so nobody has to learn them from the roster.
- **HTTP, and tokens.** Every call is gRPC, with one token that is never revoked.
- With `record` alone, nothing notes when a majority was missing, so P12 and the first half of P10
  are not tested.

`chaos` needs Linux, where all of 127.0.0.0/8 is loopback.
