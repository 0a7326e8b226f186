# 009. What the fault runner found

## The problem

The simulator shares its author's beliefs, and leaves out sockets, threads, the gateway and the client.
We wanted a test of real processes, written from the promises alone, whose verdict rests only on what
clients were told. [journal/runs/fault-testing.md](../runs/fault-testing.md) has its rules.

## Choices

- **No search.** A general linearizability checker must search for an order. But every record has a
  place, so the ledger states its own order. The checker replays that, and turns each answer into bounds
  on the feed's length. Real time is then one sort.
- **Relays, not network namespaces.** Namespaces drop real packets, but many machines deny them to an
  ordinary user. We did not build both. The price is that a silent cut looks like a paused peer.
- **Its own accounts,** so that it can run on a ledger that has a past and other load. We ran it twice
  on one `kedge dev`, once beside `kedge bench`.

## Runs

`kedge-lab chaos --seconds T --seed K`, with three shards and proofs of 50 ms unless it says otherwise.
Each had at most 8 cores of a machine that was very busy, and the code changed between them.

| Seed | Seconds | | Operations | Faults | Violations |
|--:|--:|---|--:|--:|---|
| 1 | 20 | | 117,436 | 9 | |
| 2 | 150 | | 764,817 | 78 | |
| 3 | 150 | ended early | 239,904 | 16 | bug 1 |
| 4 | 150 | only disk faults, and killed and paused leaders | 818,973 | 52 | |
| 5 | 150 | small limits; 9,051 payments declined as busy | 592,135 | 61 | |
| 6 | 120 | two cores | 204,240 | 29 | |
| 7 | 150 | | 750,424 | 74 | |
| 8 | 150 | an ordinary user, with 4,096 files | 736,269 | 70 | |
| 9 | 150 | | 782,296 | 65 | bug 2 |
| 10 | 120 | two shards, proofs of 1 s, blocks of 0.5 s | 306,127 | 43 | |
| 1 | 60 | as in CI: a debug build, on two cores | 115,108 | 19 | |
| 11 | 90 | after both fixes; only the ambushes | 280,706 | 14 | |
| 12 | 100 | after both fixes | 531,044 | 42 | |

No client was given a wrong answer in any run that could be checked. Seed 3 could not be, because its
ledger never healed. A first try of seeds 9 and 10 lost its histories, we think to a full disk.

## Bugs

1. **Two flipped bits kept a member down, and then its committee.** A data folder's `identity` holds its
   line twice. With one bit flipped in each, a main member refused to start and asked to be emptied. When
   the others were next killed, they waited for it, as they must, and nothing became final again. Now a
   folder is also accepted if its two damaged lines spell the expected one between them. The same byte
   damaged in both still needs the operator.
2. **A false alarm that a good block "would change the supply".** A main leader woke after it had been
   replaced, and was offered a block that credits receipts whose debits its successor had anchored. By its
   old tips, more had been received than sent. It raised the alarm, and dropped the candidate. No money
   was at risk, but that is the one alarm that must never be false. Now such a candidate waits, and only
   one that makes or destroys money is reported.

## Can it fail?

We planted six bugs, one at a time, in a scratch copy, and ran seed 1 at 1,000 orders a second.

| Planted | First version, 60 s | With ambushes and short deadlines, 100 s |
|---|---|---|
| followers read without asking the leader | P2, P3, P5, P7: 1,721 violations | |
| an entry commits on two disks | P10: 85 | |
| a resigning leader refuses what it has proposed | refused yet applied: 597 | |
| a leader reads without confirming its term | **missed** | P7: 9 |
| a member trusts its disk, and votes at once | **missed** | every member's block differs, and the shard never heals |
| the gateway's client calls an unknown order refused | **missed** | refused yet applied: 106 |

We had guessed that one to three random faults at a time would stumble on the classic schedules. In a
minute they did not. So two schedules are now played on purpose, as *ambushes*, and a fifth of the
submissions have a deadline that ends in mid-fault. One of the ambushes then found bug 2.

## While buckets move

The rules for moves were written from the documents and the public interface, by somebody who had written
none of Kedge and had not read the transition function or the shard's code.

An account's lines now lie in several feeds. So the shards are replayed in turns, each until it adopts a
bucket that is not handed over yet. Real time needs nothing new: an answer shows one line and lacks the
next, wherever each is. No feed shows when a shard hears of a move, so a receipt's destination cannot be
predicted. It is bounded instead, by what was anchored and by where that shard has sent before.

Moves go on all through a run, instead of being a kind of fault, so that every fault meets some. Each of
these runs also admitted a committee, which is counted as a fault.
They are debug builds on a very busy machine, and the recorder grew
between them. None broke a promise, and none was repeated.

| Seeds | Seconds | | Operations | Faults | Buckets moved |
|--:|--:|---|--:|--:|--:|
| 1, 2 | 40 | | 389,085 | 26 | 1,530 |
| 3, 4 | 100 | only lost leaders, committees and disks | 580,254 | 84 | 4,247 |
| 5 | 100 | channels of 64; 6,099 payments declined as busy | 279,058 | 46 | 2,554 |
| 1 | 60 | as in CI, on two cores | 111,503 | 9 | 446 |
| 6, 7 | 120 | | 722,201 | 100 | 5,482 |
| 8 | 120 | two shards, eight movers, proofs of 400 ms | 270,748 | 42 | 3,476 |
| 9 to 11 | 70 | with batches whose payers part | 587,418 | 95 | 7,334 |
| 12, 13 | 40 | | 215,447 | 32 | 2,426 |
| 14, 15 | 120 | | 690,290 | 99 | 5,367 |
| 16, 17 | 120 | mostly lost majorities, ambushes, and cuts between committees | 545,079 | 68 | 5,402 |
| 21 to 23 | 120 | an independent check, at 810ff7f | 1,963,704 | 173 | 12,806 |
| 4101 to 4103 | 120 | another, at 5fb9e67, in a release build | 1,891,185 | 160 | 12,209 |
| 7301 to 7303 | 120 | another, at 0eb0138, in a release build | 1,903,395 | 173 | 12,505 |

We planted three bugs, and ran seed 1 for 20 s at 1,000 orders a second.

| Planted | Result |
|---|---|
| a new home calls a nonce unused that was used at an earlier one | P7: 33 violations |
| a former home denies that the bucket has left, so statements end there | statements, P7 and others: 10,356 |
| a read at an earlier height overlooks that the bucket has left since | **missed**, and then P8: 16 |

The third spoils only accounts that were idle, and the readers mostly ask about busy ones. So the calm now
reads every account at each audited height.

Not checked: moves under lost power or on separate machines, buckets of more than one parcel, HTTP, and
revoked tokens. The runner's docs have [the whole list](../runs/fault-testing.md#what-this-does-not-test).
[A later check](027-an-independent-check.md#after-the-last-fixes) had all of these.

The review also read the changes to the simulator's and the committee's tests since f000ca0. None is now
weaker than what it replaced. One was for a time: once a stopped shard had taken part in any move, P12
excused every submission. The review overlooked that, and afe566b mended it.

## On separate machines

[The results](../runs/fault-testing.md#on-separate-machines) are of four runs at f000ca0, each beside
`peak` at 4,000 a second. None broke a promise, and none was repeated.

| Seed | Seconds | Faults | Operations |
|--:|--:|---|--:|
| 1 | 200 | whole committees, and every node, lose power | 924,050 |
| 4 | 100 | slow disks, lost power and lost disks | 390,153 |
| 5 | 200 | three sites, lossy links, and two machines replaced | 861,018 |
| 6 | 185 | single members and majorities lose power | 905,977 |

Three things cost more time than we had thought.

1. **A member that was still replaying its log won an election.** It had restarted a second before the
   leader lost power. It had the whole log, so it was ready, and its shard then waited 3.2 s for it to
   check signatures while three others stood by. Now a member with over 512 KiB to apply campaigns one
   election timeout late. It must not abstain, since its log may be the only one that can win. The
   simulator has the story; we have not run the fix on separate machines.
2. **A leader waits for its own disk,** though four followers may have the entry. It hands over when one
   sync takes a second. Syncs that took just under that kept it in place, and every payment waited for
   them. It was [mended later](029-half-broken-links.md#a-leader-with-a-slow-disk).
3. **A committee that lost all power replays up to 16 MiB of log before it takes writes.** That took from
   0.5 to 2.8 s after the processes had started. A smaller `disk.checkpoint_log_bytes` should shorten it.

### Power loss alone did not catch an early acknowledgement

We built `crates/lab/planted/acknowledge-before-fsync.patch`, in which followers answer before they sync.

| Schedule | Operations | Result |
|---|--:|---|
| every disk does 100 operations a second, and every node loses power, five times | 219,495 | **missed** |
| the followers' disks are that slow; every node loses power, and seats 0 and 1 their disks, twice | 202,041 | **missed** |
| one follower's disk is that slow. Two others lose power, then it does, then the last two, which also lose their disks | 297,476 | 34 violations, with P3 among them; 125 trial accounts were wrong too |

We had expected the first to do. But the leader has synced all that it acknowledges, and the roll call
finds its log. In the second, we think that the slow machines were also slow to lose power, and synced
meanwhile. The third makes one slow disk the only one of the majority to survive. It is within the limit
of two damaged seats, and the real build passed it, as the start of seed 4. `kedge audit` passed with the
bug, since a ledger that forgets whole payments still adds up.

So a passing run of random power cuts says little about `fsync`. The simulator, which looks at the disks
at every acknowledgement, is the better guard.
