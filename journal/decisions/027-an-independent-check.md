# An independent check

The simulator and the fault runner were written beside the ledger, share its client, and may share its
misunderstandings. Neither had put the HTTP API through faults. So a reviewer who had written none of the code
listed what the documents promise, and wrote [a client and a checker](../../testing/review/README.md) from them, the
schemas and `--help`. Of the code, only the messages between nodes and their framing were read first, to forge them.
A second such reviewer made the list again, and added the rows from `retention` to `bytes`. A third added those from `replay` on, and read the code
of the messages, of the check for old disks, of cutting blocks and of `kedge bootstrap` to aim them. A fourth added those from `stall` on, and read
the code of the signature batch, of `kedge switched-off`, of `kedge replace` and of the links.

## What is promised, and how each is tried

The first column is the name that a violation is reported under. "The books" are the final feeds, replayed.

| | Promise | Check |
|---|---|---|
| P1 | An acknowledged payment is on three disks, at a fixed place. | None is acknowledged while three members are dead. All outlast two of the three disks that held them. |
| P2 | Final means anchored. | Nothing becomes final while the main shard is down. Each height that was named is the books', and can be read from then on. |
| P3 | Nothing is taken back. | Every record in every answer is in the books, at that place and time. |
| P4 | Balances and receipts add up to the supply. | No overdraft, and each hand-over has its bucket's total. Each audit equals the books at its height. In the end the treasury has it all. |
| P5 | A credit comes once, after its debit is final. A payment to nobody comes back once. | Each channel's numbers have no gap or repeat. A receipt arrives unchanged, at a later height, and is credited, returned or forwarded as the books require. |
| P6 | Nonces are used in order, once. A resend gets the first outcome, a rival a conflict. A cancellation is definite. | Clients race rivals, cancellations, early nonces and old orders. Every state must be the books'. |
| P7 | A read sees all that was acknowledged to anybody, at any member. | An account, payment or last page shows all that any client had been told before the call. |
| P8 | Reads at a height agree across shards. | Each equals the books at that height, new or old. |
| P9 | No bad block is anchored, and no lie about proofs, receipts or anchors works. | A tap alters proofs, verdicts, candidates, anchors, receipts and parcels, and repeats them in other nodes' names. The books must stay whole. |
| P10 | With no majority, writes are refused and credits are late, never lost. | As P1, and every receipt arrives. |
| P11 | An old or empty disk catches up first. | One client asks silent nodes for their first answers, under P7. All five members end with one feed. |
| heals | A stopped shard stops no other (P12). A fault costs only time. | The others anchor new blocks while one is dead. After each round all are healthy. None ends by itself, or panics. |
| spendable | Credited money can be spent. | A coin is spent the moment that it arrives. In the end each account spends all, and cannot spend one more. |
| refusal | A refusal has no effect, ever, and says whether to retry. | Refused orders are abandoned, and none may be in the books. No honest call is turned away for good. |
| decline | A decline is true. | The funds were short, the payee absent, or the destination another shard. |
| feed, statement | Nothing is missed or repeated, across failovers and moves. A cursor stays valid. | Each page and event is exactly the books between its cursors, with the balances. |
| evidence | It checks offline, against the genesis alone. | `kedge verify` accepts it, and shows what the books do. |
| token | A revoked token stops working, for good, and its streams end. | It is tried on nodes as they come back, also with empty disks. |
| restore | A backup keeps balances and nonces, and settles receipts. Old signatures and tokens fail. | Each account equals the books at that height, an old nonce is not applied again, and money is spent. |
| clients | The Python client tells refused from unknown. `pay --file` pays a reference once, even twice at once or killed. | What each says of a reference is held against the books. |
| attack | Only a token of the right scope is heard, only an owner moves money, and requests are bounded. | Below. |
| retention | What is pruned is refused by name, and never answered wrongly or in part. Its nonces stay used. The newest blocks are kept, and so is a new account's whole statement. | All five members prune. Clients try old nonces, heights and cursors, and one payout file is run again and again. An answer must be the books', and a refusal must speak of a block that is old enough. |
| replace | Two lost machines can be replaced, also in the main shard, and three current disks can be vouched for. Until then nothing is done. `kedge replace` refuses a node that answers. | The runbook's steps, under P1 to P3. The three must go on by themselves. |
| owner | A large bucket arrives whole, though it is in use while it is copied. | One of 70,000 accounts is moved, also to an idle shard. At a chosen parcel, members of both sides are killed, paused, or given empty or old disks, and the operator may give up. Owners must stay, and in the end every account is read, under P8. |
| bytes | [Evidence](../../docs/integrating/evidence.md) can be checked without Kedge's code. | A checker written from that page must find the books' record or balance in each piece, at its place and height, and reject each forgery. |
| replay | At most one answer says that it made an order take its nonce. | No order has two such answers, nor one to a call that began after anybody had seen the order. |
| salt | A salted transfer is acknowledged only to the batch that took the nonce. | Three callers salt one transfer, and each asks until it has been answered twice. One wins, and no salt executes. |
| commands | Each `kedge pay` that picks its nonce is a payment of its own, and exits 0 only if it was made. | Three identical commands run at once, and their exit codes are held against the books. |
| bootstrap | Five empty or old disks serve nobody, even after a restart or a second `kedge bootstrap`. | All five must raise the alarm, under P1 to P3 and P7. Then the true disks are put back. |
| readers | `read` tokens cannot take what a payment needs. | Eight of them take all of a member's streams. A payer must still get a stream, a read and a payment there. |
| P1, heals | A full disk refuses orders, and the committee resumes by itself. | On file systems of their own, two disks fill to the last byte, and then three go below their reserve. |
| P3, heals | A lost prover or gatherer costs only time, in segments or in whole proofs. | Each is killed or paused while its proving thread runs. The gatherer is taken to be the follower that has just gathered most. |
| P3, heals | Three members go on without two that are excused, and excusing loses nothing. | The three restart, two of them empty. Two disks go back to when seats were excused. A third dies before the excused return. |
| P3, heals | Moving a lead or draining a member loses nothing. | Leads are moved all through the rounds of faults, and leaders are drained. |
| stall: P1, P3 | A member goes on without its own disk, but only with three others. | A leader's writing threads are stopped. With three followers it goes on; it is then killed, and two of the three forget. With two followers nothing may be acknowledged. |
| deputy: P3, heals | Losing leaders and provers together costs only time. | Two seats of every committee, leaders included, are killed or paused at one instant. Followers are lost one after another while backups are made. |
| switched-off | One command restarts every committee that is within the limit, and no other. It does nothing if a named node lives. The named may wake at any time. | All nodes are killed while only three of each committee hold its newest entries. Two of those stay dead, or one does and another's disk is empty or old. False words, and true ones past the limit, must leave the outage as it is. |
| generation: P3, P7, heals | A fenced machine does no harm, and says that it is replaced. The steps for a leader that is lost meanwhile work. | A paused leader is replaced, and wakes before, during or after the change, while clients still ask it. Old and new share an address, and split the committee. Two old ones meet a member that never heard of the new. |
| signature | A forgery never executes, and costs the good orders beside it nothing. What ZIP-215 allows is valid everywhere. | Twelve kinds go just ahead of good orders with the same nonce, on the exchange in both encodings and on `PayStream`, under ever new tokens. One good order in twenty has a commitment of small order. |
| exchange: P3, refusal | A `RecordRun` is the books' record. An order that is refused for want of room has no effect. | Bursts of up to 3,000 submissions meet a queue of 1,024, and other orders then take the nonces that are left. Eight malformed encodings must be refused. |

Most of it is checked while buckets move, a shard and a verifier are admitted, and leaders change address. Some clients
use gRPC, with its two streams, and their answers are held to the same rules.

**The attacks.** Every call with no token, a short one, another ledger's and a revoked one; each write with too
small a scope; a token altered in each byte. Fourteen forged or replayed signatures, and false openings. All those
over gRPC too, and the scopes of the `Node` service. Evidence
with a bit flipped in each byte, cut, extended, or of another ledger. The peers' port with no certificate, another
ledger's or the node's own, a false hello, and huge or senseless frames. Raft's messages from the same seat of
another committee. Bodies and headers that are huge, endless or stalled.

## Why books, and not a search

A general checker searches for an order that explains the answers. That is exponential, and says little about
heights, tickets or cursors. Kedge publishes its order, so this checker takes the feeds as a claim, holds them to
the rules and to what was signed, and then holds every answer to them. It was not built both ways.

**It can fail.** `--doctor` falsifies a sound record in 39 ways (22 in the runs up to 5fb9e67, and 35 at 0eb0138), and each must be caught by the rule that it is
meant for. Once, by a temporary edit, all five members of a shard were given disks that were 0.15 s old, which no
promise covers. It reported 50 records taken back, and four other rules broken.

## What was run

All but the last were on one shared machine whose 20 cores had more work than they could do, so no time means
anything. Two shards grow to three, except in `--quick`. A record is one of a feed's. Faults include moves and revocations.

| `python -m review` | commit | calls | records | faults | violations |
|---|---|--:|--:|--:|--:|
| `--seconds 100` | c797282 | 68,001 | 133,724 | 113 | 0 |
| `--seconds 360` | c797282 | 100,448 | 272,964 | 272 | 0 |
| `--dev --seconds 120` | c797282 | 56,374 | 146,965 | 93 | 0 |
| `--seconds 480` | 24318cd | 105,813 | 308,012 | 320 | 0 |
| `--dev --seconds 300` | 24318cd | 75,258 | 223,375 | 173 | 0 |
| `--seconds 180` | 6146a51 | 93,143 | 206,659 | 188 | 0 |
| `--seconds 300` | 5fb9e67 | 127,096 | 286,003 | 309 | 0 |
| `--dev --seconds 180` | 5fb9e67 | 83,956 | 197,820 | 162 | 0 |
| `--quick` | 5fb9e67 | 18,955 | 35,498 | 23 | 0 |
| on 21 virtual machines | 5fb9e67 | 160,354 | 399,171 | 293 | 0 |

In the two at 24318cd, the tap did not know a new kind of message, and dropped links where it should have forged.

### At 5fb9e67

A reviewer who had written none of 5fb9e67 repeated the whole check on its release build. Those are the last four
rows. Each was run once, and `--quick` caught all 22 falsified records. The three on one machine had these faults:

| | Times |
|---|--:|
| two members killed; paused; all five restarted in turn | 23; 24; 23 |
| all five killed, and two lose their disks | 23 |
| two disks empty; old; with flipped bits | 23; 23; 23 |
| slow provers; liars | 23; 23 |
| a minority cut off; cut one way; flapping; a forgetful majority | 13; 12; 13; 13 |
| a majority dead; every node killed | 6; 2 |
| a shard admitted; a leader's address changed; a backup restored | 2; 2; 1 |
| moves; revocations | 161; 61 |

The virtual machines had 73 faults from outside, among them 20 losses of power, beside 158 moves, 7 rebalances and 55
revocations. They were [those of the later run](../runs/fault-testing.md#over-http-while-buckets-move), and twice SIGTERM for a whole committee. The same reviewer ran the fault
runner with three fresh seeds: [1,891,185 operations](009-what-the-fault-runner-found.md#while-buckets-move), and no violation.

The reviewer also read 353a048, 181fa9f, c1c8156 and 545068d. They change whom a prover asks first, and drop one
message at a member that is stopping, so they can cost only time. None touches a test that was there, and the last adds two.

### Once it was widened

All but the last were on one busy machine. A whole run has two ledgers, and the second prunes.

| `python -m review` | commit | calls | records | faults | large bucket's moves | violations |
|---|---|--:|--:|--:|--:|--:|
| with no flags | f7c722a | 197,250; 79,325 | 467,152; 200,205 | 380; 145 | 66; 26 | 0; 0 |
| `--dev --seconds 100` | f7c722a | 132,885; 72,811 | 333,875; 179,042 | 187; 143 | 33; 23 | 0; 0 |
| `--quick` | f7c722a | 19,630 | 52,492 | 23 | 3 | 0 |
| `--pruned` | aa75602 | 77,092 | 208,481 | 136 | 19 | 0 |
| `--seconds 100` | aa75602 | 125,791; 89,258 | 351,550; 222,991 | 194; 151 | 30; 25 | 0; 1, of the checker's |
| with no flags | 0eb0138 | 174,256; 72,545 | 456,352; 193,596 | 379; 135 | 53; 24 | 0; 0 |
| `--dev --seconds 180` | 0eb0138 | 130,981; 94,859 | 349,905; 238,188 | 243; 207 | 38; 36 | 0; 0 |
| `--quick` | 0eb0138 | 23,357 | 57,479 | 44 | 7 | 0 |
| on 21 virtual machines | 0eb0138 | 227,442 | 480,018 | 396 | 111 | 0 |

The one at aa75602 was a height that was refused while every shard still kept its block for it. But an account that was asked for was
in flight there, and is shown as it left, from a block that was old enough to go. The rule now allows just that, and the same
record passes. Before these runs it had also wrongly objected to a cursor at the very start of a new shard.

### After the last fixes

After the runs at 5fb9e67, the simulator found a flaw that takes a lying member, and so was beyond them. That and
[others](033-what-vouches-for-a-checkpoint.md) were mended. The last four rows are the check after those fixes, on the release build of 0eb0138,
by a reviewer who had written none of Kedge or of this check. Each was run once, the two whole runs tried all that a run must,
and `--quick` caught all 35 falsified records. The three on one machine had these faults:

| | Times |
|---|--:|
| two members killed; paused; all five restarted in turn | 45; 45; 34 |
| all five killed, and two lose their disks | 47 |
| two disks empty; old; with flipped bits | 45; 42; 34 |
| slow provers; liars | 34; 37 |
| a minority cut off; cut one way; flapping; a forgetful majority | 15; 14; 16; 16 |
| a majority dead; every node killed | 8; 4 |
| two machines replaced; three disks vouched for | 4; 7 |
| a shard admitted; a leader's address changed; a backup restored; a retention set | 3; 2; 2; 2 |
| a large move struck while it is copied; once it is copied; earlier disks put back in one | 27; 10; 14 |
| small moves; other large moves; revocations | 236; 167; 98 |

The virtual machines had [71 faults from outside](../runs/fault-testing.md#over-http-while-buckets-move), among them 20 losses of power, beside 147 small moves,
112 large ones, 7 rebalances and 59 revocations. The 71 were drawn from the same seeds as at 5fb9e67, and no step of them failed.
The recorder's first start there failed before any order or fault, because it was run from a folder with an older copy of the check.
The record was judged afterwards, on another machine. The same reviewer ran the fault runner with three fresh
seeds: [1,903,395 operations](../runs/fault-testing.md#before-that), and no violation.

The reviewer also read the changes that the checker's author had made to it.

| | Is it as strict as the promise? |
|---|---|
| ec340c4 | Yes. "No longer kept" became an answer, but is a violation with no retention. Its age is judged too, except where the Python client reports it. |
| ac27d61 | Yes, and stricter than before. But `--quick` and `check` do not ask that everything was tried. |
| 6b42ee4 | **Not quite.** A feed that is refused as pruned, with a cursor in block 1, now passes even with no retention. A planted one did. |
| 31b8b7d | **Looser by one block** than it need be: it asks that the block before the hand-over be old, and not the hand-over's own. No falsified record tries that exception. |

Neither gap hid anything. The two pruned records were judged again with both closed, and passed, and no other run had such a refusal.
Both are now closed in `review/pruning.py`, the first with a falsified record of its own, and all five local records pass that too.
The simulator's tests are no weaker for f985dfb, 589e4e9 or c45829d. The first still forges every record that a liar
sends whole, though most often in its accounts if it has any. The second makes a scenario stricter, and the third adds one.

### With segments and excused seats

[These runs](../runs/fault-testing.md#with-segments-and-excused-seats) found no broken promise. Three of the new checks were wrong when first tried, and were mended:

- Readers never reached the limit of 1,024 streams, because unread ones are closed sooner than that many can be opened. The member now has a limit of 64.
- `kedge excuse` refuses a member that is cut off from its colleagues and still answers the operator. It is now paused meanwhile.
- `kedge bootstrap` twice exited 0 beside a wiped main shard, which stayed down. It had written to the old copy of the operator's folder in an
  earlier attempt. Each attempt now has a fresh copy. But the command can still say that all is well in the moment before empty members have held their roll call.

### With stalled disks, power cuts and generations

These are the runs after the last fix, in a release build on one busy machine, several at a time. `--quick` took two minutes, and caught all 39 falsified records.

| `python -m review` | commit | calls | records | faults | violations |
|---|---|--:|--:|--:|--:|
| `--first --seconds 40` | 1db213a | 112,556 | 381,283 | 313 | 0 |
| `--pruned` | 1db213a | 38,647 | 198,790 | 171 | 0 |
| `--quick` | 1db213a | 8,424 | 40,887 | 36 | 0 |
| `--losses`, twice | 1db213a | 253,367; 258,117 | 486,975; 482,238 | 426; 411 | 0; 0 |

[The new faults are counted here](../runs/fault-testing.md#the-latest-check). By chance no lone replaced leader woke *after* the change in these runs, as some did in earlier ones.
A third `--losses` was stopped unjudged, as was one at an earlier commit which had hung: the check put its taps on old machines whose addresses others had taken over.

**The new stories can fail.** With the stall left out, so that a leader and two followers do have three disks, the checker reported 983 acknowledgements under P1.
With the file `generation` removed from the replacements, two old machines and an unaware member left their shard halted, with no leader.
That story first gave the replacements new addresses, and then passed even so, because nobody dialled the old machines. Old and new now share an address.

**The taps were too slow.** On a machine with four times more work than cores, a main shard behind them once failed to heal in time. Most forgeries end their link, and true
frames waited for the next handshake, in one interpreter that all five taps shared. Healing took 49 and 86 s, against 3 to 4 s behind taps that forged nothing, and came
within 10 s whenever the forging was stopped. Each tap now has a process of its own, with the same forgeries and the same limits. Six heals then took 0.9 to 2.5 s, on a machine that was somewhat less busy.

## What was found

**No wrong answer from the ledger, and no attack that worked.**

**One bug in `kedge pay --file`,** at c797282. Once its payer had been paid from its own shard, it took the other
payer's nonce for its own. Here it then refused every file, saying that the ledger had been restored; it could also
pay a line twice. It had been mended minutes before, in ca3bbe8. The first runs *missed* it, because nobody paid
that account, and it showed only on three shards, where the bank is its neighbour. Now the wallets pay it.

**One waste of time.** When all five members of a committee got SIGTERM at once, under load, they passed
the lead round and round: about 1,400 terms, until their five seconds were up. A member that was stopping still took
the lead. This was seen by accident, at 6146a51, since the check stops members only one at a time, and 181fa9f mended it.
At 5fb9e67 it was tried on the virtual machines. The main shard then had one new leader and shard 0 had two, counting
the election after the restart, and the slowest member stopped in 2.4 s.

**Nothing new at 5fb9e67, or at 0eb0138.**

**Two false refusals,** once the check was widened. Neither was a wrong answer about money.

- With a retention, a new account's statement was refused as pruned, if its bucket had moved before it was opened and that
  block had gone. The cursor passed over none of its lines. That was seen 35 times in one run at a249855, and mended in 0ed808a.
- An opening whose bucket was between shards for the call's whole ten seconds was refused as `ELSEWHERE`, which the front
  door should never say, in place of `MOVING`. That was seen at cf182d7 and at 0ed808a, once in each run, and mended in ea3908f.

**One replacement that fenced another.** A committee lost its leader between `kedge replace --fence` and the new machine's start. As `running.md` advises, that machine was stopped,
and the node was replaced again, in the old generation. The committee then elected a leader, who had heard the stopped machine less than two seconds before, and seated it.
So the running one was told that it had been replaced, and the seat stayed empty. It was seen in three runs, and mended in 7378ece.

**Where the documents fell short:**

- The bytes of evidence and of the genesis were not described. So nobody could check evidence without Kedge's own
  code, and this check could not either. [They are now](../../docs/integrating/evidence.md), and a checker was written from that page alone.
- Nor was the way from `accounts.seed` to the treasury's key, so the first payment is made with `kedge pay`.
- The bytes of an `encoded_submissions` input are not described, and had to be taken from the code.
- `Pay` can say `is_final` of a record with no `anchored_height`, and `/record` answers an unused nonce with an
  error. The checker first reported both as violations. Neither breaks a promise, and `api.md` now has them.

## What was not checked

- Torn sectors, syncs that fail, disks that lie about a sync, and clocks that differ within a committee. Power was cut at random, which
  [says little about `fsync`](009-what-the-fault-runner-found.md#power-loss-alone-did-not-catch-an-early-acknowledgement).
- On separate machines: admissions, changes of address, flipped bits, liars, restoring, retention, `replace`, `vouch`,
  and a move to an idle shard.
- Buckets of more than about 70,000 accounts.
- Members with different retentions. A refusal is held only to the least age, so pruning too little would pass.
  So would pruning an old block whose receipt or bucket is still on its way.
- The `Node` service, but for its tokens and scopes. The Rust client, except through the command line. The console and metrics.
- Evidence of an arrival, and a hand-over's root, which is only compared between its two ends.
- Certificates' expiry and renewal, a data folder or peer of another version, the lock on a folder, an `identity` that is damaged in both copies, and the alarm for twins.
- That a rebalance ends even and moves the fewest buckets, that an amendment cannot be replayed, and that no payment fails on SIGTERM.
- That a batch which a move has parted waits for a stopped shard only with that shard's orders.
- Liars who sign. The tap has certificates and no signing keys, so it never makes a *signed* false verdict, and
  P9 is judged only by its effect on the books. Nor does it forge a colleague's checkpoint or archive, or invent a hand-over. `kedge-lab tamper` and the simulator have such liars.
  So this check shows that [the last fixes](033-what-vouches-for-a-checkpoint.md) broke no promise, and only the simulator that they stop those lies.
- That `destination_busy` is said only when the channel is full, and any other limit, rate or wait.
- That tokens get equal shares, the budget of memory, and a stall long enough to leave 32 MiB unsynced.
- That a deputy ever assigned a proof, since no counter shows it. Nor can a client see which signatures were checked together, or choose the library that checks them.
- Size. The load is some hundreds of orders a second, on some hundreds of busy accounts.
