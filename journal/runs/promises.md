# Every promise, and how it is checked

This is the list of what Kedge's requirements and its documents promised at commit 38db579, as an independent review read them.
Each row is something that a run can check. **A broken promise is a bug, even if the documents admit it.**
[guarantees.md](../../docs/concepts/guarantees.md) says what holds today and under which faults, and has P1 to P12.

The numbers and the sentences stay as they are, so that results can be compared, and no promise is weakened to make it hold.
Where a fix gave up availability for a right answer, the last column says so beside the promise. When a document makes a new promise, add a row.

To check the list against real processes, under load and faults:

```sh
cargo build --release --workspace --example obedient_wallet && cargo build --release --workspace
.venv/bin/python -m testing.review.promises --save
```

That prints a line for each promise, and adds it to `promises-COMMIT.txt` in [results](results/README.md). [testing/review/README.md](../../testing/review/README.md#the-promises-one-by-one) has the details.

[297](../decisions/297-every-promise-on-one-commit.md) has the latest verdicts. **[The last run of this list](results/promises-102eb1fb.txt)** is of a release build of 102eb1fb. Each of the 67 stories was told once, with the limits on time as they are written. The halves ran side by side, on eight cores each, at a load average of up to 173 on 32.
**It checked 108 of the 119 promises, some only in part, and saw none broken.** It did not check D39, D52, D61, D66, D68, D69, D72, D82, D83, D84 or D94, and says nothing of later commits.

**"Held" in these scripted stories does not overrule the [known issues](../../README.md#known-issues) that break the same promises.** The tables below name an open bug beside 38 promises, and 33 of those "held" here.
Among them are B5, B6 and B19: an acknowledged payment can still be lost. The stories do not make the faults that show those bugs, or not at the size that does.

**[An independent tester's verdict on 849d732b](results/promises-849d732b-independent.md) has 27 broken,** 68 held, 21 held in part and 3 not checked. That tester also aimed at known bugs, and at promises that no story checks.
Its "moved batch" is now [LI90](../bugs/li90-resends-of-a-moved-batch-pile-up.md), which is fixed, and [LI91](../bugs/li91-a-resend-is-searched-after-its-caller-has-gone.md), which is open.
Of the other bugs that it names as breaking a promise, only CL105 and LI77 have been fixed. The latest run did not repeat those aimed cases. [A like verdict on 898926de](results/promises-898926de-independent.md) had 24 broken.

Earlier runs of the stories found these. [The results](results/README.md) have the others.

| At | What the run found |
|---|---|
| 849d732b, [2860f222](results/promises-2860f222.txt), [864ca2b9](results/promises-864ca2b9.txt) | B22 broken, at load averages of up to 218, up to 145 and about 25. All are put down to [PR12](../bugs/pr12-credits-behind-starved-provers.md), which is open, though the first was not traced. [16a3422f](results/promises-16a3422f.txt) passed, but [fails that story too](results/starved-provers.txt) when its provers are starved of CPU. |
| [6f33e459](results/promises-6f33e459.txt) | None of 108 broken, but the check itself crashed in the second half ([PR63](../bugs/pr63-the-check-crashed-in-protobuf.md)). That ledger's books were closed by hand, and its last healing was not judged. The other 18 stories were told on new ledgers. |
| [61dc8030](results/promises-61dc8030.txt) | D64 broken: one call got no answer. The trace points to a silent hang-up ([PR31](../bugs/pr31-a-hang-up-after-an-early-refusal.md), fixed). |
| [b35afdaf](results/promises-b35afdaf.txt) | All 108 held. A later run of three stories, which was not saved, reported D22, D65 and D73 broken. A node could give an old map ([PR30](../bugs/pr30-an-old-map-beside-a-silent-shard.md), fixed). |
| [0fdb864](results/promises-0fdb864.txt) | The second half only: B6, B11 and D27 broken, by what was then left of CO46. That story passed after the fix. |
| a84b6c6 | The first half only: a shard stopped over a lost link ([PR8](../bugs/pr8-a-leaders-own-proof.md), fixed). The run was stopped before its books were judged. |
| [6eba485](results/promises-6eba485.txt) | B22 broken, by a receipt that chased its bucket ([PR6](../bugs/pr6-a-receipt-that-chases-its-bucket.md), fixed). It held by chance [at 3f7d6ee](results/promises-3f7d6ee.txt), before the fix. Just after it, the story failed once and passed once, at a load average of about 190. [The runs of `python -m testing.review`](results/review-6eba485.txt) are of 6eba485 too. |
| [38db579](results/promises-38db579.txt) | Four short runs of chosen stories: acknowledged payments and archives were lost, users were told that a payment was not made when it was, an amount was wrong, and lost links stopped a shard. |

- **How it is checked** describes both halves. What follows "review:" is checked by `python -m testing.review` instead. What neither checks
  rests on the project's own tests.
- **What broke it** lists the bugs that were known at 38db579, and many that were found since. Each has a file `bug-ID-….md` in [the journal](..), which says whether it is fixed, and
  the open ones are in the README's [known issues](../../README.md#known-issues). **Still broken by** names the open ones, whenever they were found. A run shows only a few of them, so its success says nothing of the rest: each has a test of its own.

## What Kedge was built to do

| | Promise | Source | How it is checked | What broke it, and what the fixes cost |
|---|---|---|---|---|
| B1 | No money is created or lost: when all is at rest, every balance is what the applied payments make it, and they add up to the supply. | P4 | books replayed from the feeds; `kedge export` must match | |
| B2 | No payment is applied twice, however often it is sent. | requirements | books; every resend and replay | RE1, RE2, RE4, CL20, CL1, CL2, CL29, CL30, CL35, CL37, CL38. |
| B3 | A transfer is acknowledged only once it is in a block replicated on a majority of its committee. | P1 | outages; two of an entry's three holders lose it; losses of power that take back unsynced writes | |
| B4 | A transfer is reported final only once its block is anchored with a verified proof. | P2 | main shard stopped; heights; `kedge verify` | |
| B5 | An acknowledgement is never rolled back. | P3 | every record that was shown is in the books | CO1, CO2, CO10, CO3, CO4, CO14, CO15, ST7, SE15, CL16. **Still broken by** CO15, CO20, CO21, CO26, CL16. |
| B6 | Finality is never rolled back. | P3 | heights never change; all five members' feeds agree | CO2, CO5, CO6, CO12, CO45, CO46, CL16. **Still broken by** CO53, CL16. |
| B7 | At every anchored height, balances plus receipts in flight equal the supply. | P4 | all balances at random heights; `kedge audit --at` | |
| B8 | Each credit is applied exactly once. | P5 | each ticket arrives once, unchanged | |
| B9 | A credit on another shard is applied only after its debit is final. | P5 | heights of debit and credit; main shard stopped | |
| B10 | An account's transfers apply in nonce order. | P6 | books | |
| B11 | Clients read their own acknowledged writes, at any member. | P7 | each read against all that was known before it began | CO5, CO27, ST6, ST27. **Still broken by** ST6. |
| B12 | Reads at an anchored height are consistent across all shards. | P8 | all balances at random heights, against the books | ST3, ST5, CO6, CL21, CL23 |
| B13 | A block whose proof or witnesses fail to verify is never anchored or applied. Verifiers hold no state, and reject any tampered block. | P9 | `kedge-lab tamper`, 2,000 cases, which is the project's own forger | |
| B14 | A shard without a committee majority refuses writes. | P10 | orders first sent in an outage | |
| B15 | Cross-shard credits may be delayed, but are never lost. | P10 | no ticket is left at the end | LI3, VA1, VA11, VA17, SI2, SI3 |
| B16 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | requirements | every answer, and every user's belief | CL1, CL2, CO1, CO2, CO10, ST1, CL3, CL7 |
| B17 | Those faults cost only time: once they are undone, the ledger serves again, and no node crashes or hangs. | requirements | healthy in 40 s and paying in 25 s after each story; no exit, panic or alarm | LI5, LI2, LI3, LI4, LI6, LI8, CO7, CO8, CO9, CO13, CO16, CO17, CO18, ST9, CL11, CL18, SI1, ED2, ED4, SI6. **Still broken by** CO7, ED2. |
| B18 | A node that comes back with an old or empty disk catches up before it votes or answers. | P11 | a damaged member is asked from its first moment; forgetful majorities | ST1, CO5, CO14, CO15, CO27, CO47. **Still broken by** CO15, CO26. |
| B19 | Data that was confirmed as saved, or cannot be replaced, is never lost. | requirements | books; each member's whole feed; reads that fail | CO1, CO2, CO10, ST1, ST2, ST7, ST8, ST11, CL10, CL16, RE18, RE54, ST75, ST81, ST93, ST94. **Still broken by** CO15, CO20, CO21, CO22, CO26, CL16, ST82. |
| B20 | Data that can be recomputed is not waited for: the ledger carries on without it. | requirements | all five indexes of every shard are deleted, and payments must go on | ST9, ST10, ST11. Since then: ST80, ST88. |
| B21 | While proving lags, memory does not grow without limit. | requirements | 45 s of more than can be proved, which is too short to show much | VA5, PR1. No run has lasted hours ([limits](../../docs/reference/limits.md#memory)). The story's measure, which D37 shares, failed once with provers starved on purpose ([PR12](../bugs/pr12-credits-behind-starved-provers.md#cause)). |
| B22 | While proving lags, the delay of credits does not grow without limit. | requirements | the same; the longest credit must level off | PR6. A bucket now leaves a shard only once its adoption there is final. **Still broken by** [PR12](../bugs/pr12-credits-behind-starved-provers.md): the story fails when provers are short of CPU, though no backlog was seen to grow. |
| B23 | A hot destination is credited exactly once for each payment while a source's leader fails over and resends receipts. | requirements | 800 a second to one account while leaders die | LI3 |
| B24 | A main shard that chokes or stops delays finality, then stops writes, and loses nothing. It keeps up with 128 headers a second. | requirements | main shard paused for 15 s. 128 headers a second is **not checked** | |
| B25 | There is no global lock: a stopped shard stops no other. | P12 | probes between the other shards; 1,200 calls wait at one node. review: the exception | LI1. Since then: LI77, LI82. **This no longer holds in one case.** A main shard of which three or more members restart together waits until every shard has shown it that shard's newest anchor. So if that happens while a shard is stopped, nothing becomes final on any shard, until that shard is back or the operator runs `kedge last-resort serve`. A shard of which three restart together meanwhile waits too, so after a loss of all power no shard takes payments or answers reads. Serving sooner could sign one height twice, or deny a final payment (CO27), and B6 comes first. **Still broken by** LI69 and LI96, and by LI75 and LI76, with a retention. |

## What the documents promised

A source such as "api, Paying" is a page of this folder and a heading in it, as they stood at 38db579.

| | Promise | Source | How it is checked | What broke it, and what the fixes cost |
|---|---|---|---|---|
| D1 | A refused attempt has no effect, ever. | guarantees, The limits; api, Paying | orders that were only refused; users who were told so | CL1, CL2 |
| D2 | After `unknown`, sending the same order again or cancelling it gives a definite answer. | guarantees; api, Paying | users resend or cancel until they know | CL1, CL2, CL11, CL12, CL18, CL29, CL117, LI77, LI90. **Still broken by** CL117, for a large batch after a move, unless the caller allows more time. |
| D3 | The same order sent again gets its original outcome. A different one with that nonce gets `conflict`. | guarantees P6 | resends and rivals | CO1, CO2, CO10 |
| D4 | At most one answer for an order says `replayed: false`. | api, Replays | every answer | |
| D5 | `credited` means that the payee can spend it. `in_flight` ends as credited or returned. After `declined`, `returned` or `cancelled` the payer has the money, and the nonce is used. | api, Paying | every state against the books | CL122 |
| D6 | A payment to an account that does not exist goes back to its payer, once. | guarantees P5 | payments to nobody, and to an account that is opened meanwhile | |
| D7 | A read at any member shows all that its shard had acknowledged to anybody before the read began, or is refused. | guarantees P7; api, Reading | as B11, also of single members | CO5, CO27, ST6, ST27, CL120. **Still broken by** ST6. |
| D8 | Of several salted batches with one transfer, only the batch that took the nonce is acknowledged. | api, Several processes | two salted batches race | |
| D9 | Each call of `kedge pay` that picks its nonce is a payment of its own, and its exit code and words say truly what became of it. | guarantees P6; api, Several processes | users obey what it prints; identical commands | CL1, CL3, CL7, CL28, CL29, CL33, CL34, CL36, CL37, CL40, CL41, CL42, CL49, CL50, CL54, CL55, CL56, CL57. `--wait acknowledged` and `--wait final` now wait for the payee's shard too, and exit 5 if it is silent (D89). **A payment that loses its nonce to another machine or program now exits 4,** where it took the next. **Still broken by** CL53, if a resend leaves the salt out beside an identical payment. |
| D10 | The same holds for each line of `kedge pay --stdin`. | api, Several processes | the same, with two streams at once | CL5, CL1, CL4, CL41, CL42. **Still broken by** CL53, likewise. |
| D11 | `kedge pay --file` pays each reference of a payer once, ever. It is safe to run again after any crash, or twice at once. If a line is bad, nothing is sent. | running, Paying a file | run twice at once, killed, and run again; a stray quote | CL6, RE1, RE2, CL100, CL105, CL109 |
| D12 | `Cancel` and `kedge cancel` give a definite answer, and it is true. | api, Paying | users obey what it prints | CL2 |
| D13 | Each `pay` of the Python wallet is a payment of its own. Each result or exception means what the README's table says, and doing what the table says never pays twice. | clients/python/README | four threads obey the table; two programs pay one bill with `transfer_for` | CL11, CL20, CL30, CL39, CL71, CL72, CL74, CL121. |
| D14 | The same holds for the Rust wallet, which keeps an unknown nonce until a resend or a cancellation settles it. | guarantees P6; api, From Rust | nine tasks in three processes obey the documentation | CL13, CL18, CL48, CL52, CL76, CL77, CL104, CL118 |
| D15 | The orders of a batch execute in turn, and each succeeds or fails by itself. Resending the same signed batch is always safe. | api, A batch is not atomic | batches of one owner over several shards; batches of which one shard refuses its part | CL12, CL119 |
| D16 | A page of a statement or a feed misses and repeats nothing. A stream that is taken up at any node with its last id does the same. Cursors stay valid. | api, Reading and Over HTTP | pages from old cursors; streams over HTTP and gRPC; `kedge statement` and `kedge follow` in a storm | ST3, ST5, CL14, RE1, RE3, RE7, RE9, CL80, CL81. Once an account has moved, its statement refuses a record's place, or a feed's `next`, as a cursor. Every `next` stays valid. |
| D17 | Old outcomes and heights are refused as no longer kept, and never answered wrongly or in part. Their nonces stay used. | guarantees; api, What is no longer kept | a retention of 60 blocks | CL13, ST9, RE1. **A retention now prunes the main shard too,** which the runbook said was never pruned. A height that it has given up is refused, even if the shards still have its blocks (ST14). **Still broken by** ST98 and ST93: a member can refuse blocks that it still has as no longer kept. |
| D18 | Evidence of a payment or a balance checks offline against the genesis, is given only for what is final, and cannot be made up. | api, Reading; threat-model | evidence against the books; `kedge verify`; `kedge evidence` of balances and arrivals in a storm | CL22, CL23 |
| D19 | `kedge audit` and `kedge export` give the true accounts and receipts in flight at an anchored height. | README | against the books | CL21, CL23. Since the fix of CO53 they also need the main shard to reach a shard, or the cut is refused. |
| D20 | All promises hold while buckets move. An account keeps its nonces, outcomes, statement and past. No payment fails for a move. | guarantees; growing; api, When accounts move | buckets move during every story | VA1, VA18, LI7. Since then: LI90. **Still broken by** CL117, as D2 is. |
| D21 | A move finishes by itself once both shards and the main shard are up. A rebalance can be stopped and run again. | growing, Moving buckets | every hand-over is adopted. Rebalancing: review | ED29, VA1, VA16, VA17, CL17, SI3. Since then: VA26, VA27. growing.md also promised that a bucket of any size can move. The fix of VA12 gave that up: one of over 33,030,144 accounts, or 258,048 with no neighbours, is refused and stays in use, and a rebalance stops at it. Also PR10, PR11, PR13, PR14, PR15 and VA50. **Still broken by** PR58, VA30, PR16, LI71 and, if each member that could take the bucket is drained or cut off, LI70. |
| D22 | Shards and verifiers can be added, and addresses changed, while payments go on and with no other node restarted. | growing | a fourth shard is added under load, and a member relocated. A verifier: review | CL9, CL10, CL15, SE14, ED1, RE14, RE20, RE23. |
| D23 | A committee works while three members are up, ready and active. It survives any number of crashes, and a loss of all power. | guarantees; rejoining | kills, pauses, cuts, all power | CO7, CO17, CO18, LI6, SI1, ED2, ED4. After three of its members restart together, as in a loss of all power, the main shard waits for every shard, and a shard for the main shard (see B25). Three empty disks now stop a committee, and a machine that never joined counts as one. **Still broken by** CO7, ED2 and, beside full disks and lost links, LI85. |
| D24 | Two seats of a committee may have old, empty, torn or bit-flipped disks at once. They catch up by themselves, and nothing is lost. | README; guarantees; rejoining | empty, old, torn and flipped disks | CO1, CO2, ST1, ST2, ST8, LI2, LI4, CO9, CO13, CO16. Since then: LI11, ST76. |
| D25 | A member builds a damaged index again, fetches missing files again, and meanwhile refers questions about the past to its colleagues. | runbook, A damaged index and A full disk; guarantees P11 | deleted files and indexes; archives cut short | ST1, ST9, ST11 |
| D26 | An honest member passes on no damage from its archive or its log. | guarantees, The limits | bits flip under running members | |
| D27 | Five empty disks never start by themselves. Five equally old disks halt once another committee shows them an anchor that they lack. | guarantees; rejoining | twenty empty disks; four old ones beside a member that stayed up; main disks that go back across an amendment. review: five old ones of a shard | CL16, CO5, CO6, CO12, CO14. The wait for that other committee now has no limit (see B25). **Still broken by** CL16. |
| D28 | A dead seat is excused within seconds, a silent one within a minute, and either is readmitted at its first word. With two excused, a survivor may restart, or all power be lost, with no operator. | seats, For operators | two dead seats, and then all power. The silent minute is not waited out | |
| D29 | `kedge switched-off`, used truthfully, gives every committee with three active seats a leader within seconds, and loses nothing. It does nothing if a named node shows life. | runbook, After a power cut | after a power cut; with two dead; beside a flipped bit; beside old disks | CO2, CO10, CO3. **This no longer holds for two machines of one committee** that died together, and were not excused: the command refuses, since one old disk among the other three would lose a payment. Start one of the two, or run `kedge last-resort start`. Every machine that is down must now be named, excused or not, and after a cut of the whole ledger no committee serves until every one is back. **Still broken by** CO20. |
| D30 | `kedge vouch` for current disks lets three active members go on, and loses nothing. | runbook, A lost majority | `last-resort start` with three sound disks, and beside a flipped bit | CO1, CO14. **The command is gone,** because one flipped bit made it lose payments. With one machine dead, `kedge switched-off` lets the rest go on. With two, it takes `kedge last-resort start`, which needs `--accept-data-loss`. |
| D31 | A machine that is replaced while its committee has a leader is fenced, and does no harm if it wakes. One that is off can be replaced with no leader. | seats, Generations; running | a fenced leader wakes; a machine is named and replaced in a committee with no leader | RE48, CO4, SE10, SE15, RE6, ED3. **The second sentence no longer holds for `kedge replace`,** which now needs a leader, so that it always fences. Run `kedge switched-off` first. Where that cannot give a leader, start the old machine, even empty, or use `kedge last-resort stand-in`. **Still broken by** CO21. |
| D32 | Waiting never loses a payment. Only the four acts that the runbook lists can. | runbook | random faults in all committees, with no operator | ST2, ST7, CO15. The runbook now names `kedge last-resort`, and [four things never to do](../../docs/operating/runbook.md#what-you-must-never-do). **Still broken by** CO15, CO21, CO26. |
| D33 | A clean restart of one member at a time, `kedge lead` and `kedge drain` make no payment fail. `kedge wait` returns only when the node is healthy and caught up. | runbook, Restarting | `kedge pay` during rolling restarts. `lead` and `drain`: review | CL8, RE6 |
| D34 | `kedge status` answers whatever is down, and exits 1 if a committee has no leader or refuses all orders. A member that it calls safe to stop is so. | runbook; seats | its exit code in two outages; members are killed for as long as they say that it is safe | CO11, LI8, ST1, RE5, SI7. |
| D35 | A shard without a majority never acknowledges. Payments to it are taken until their channel is full, and are then declined as busy. No other payments are touched. | guarantees P10, P12; limits | a shard is stopped and paid; links between committees are cut | LI1, LI5, VA10. The exception of B25 touches other payments too. |
| D36 | While the main shard is stopped nothing becomes final, and after about ten seconds all shards refuse new orders. | guarantees P12; limits; runbook | main shard paused for 15 s | A shard of which three or more members restart together while the main shard is stopped now serves nothing, not even reads, until the main shard is back. |
| D37 | Everything that can pile up has a limit, and no limit drops an acknowledged payment. | limits | answers while proofs lag. Most limits are not reached | SE1, SE9, SE11, SE12, ST12, LI8, CO8, VA5, VA7, VA12, VA13, ST14, SE24, SE26, SE27. **Still broken by** VA25, and by CL51 in a command's download. |
| D38 | A member stays within its memory budget. | limits, Memory | each shard member's peak against its budget, under a light load only; [limits.md](../../docs/reference/limits.md#memory) has a measurement | PR1, VA2, LI8, SE24, SE25. **Still broken by** LI34, VA25. |
| D39 | A committee that is short of disk finishes what is acknowledged, serves reads, stops growing, and resumes by itself. | limits; runbook, A full disk | review: small volumes | VA18. It now resumes 10 s later, unless one and a half times the reserve is free (ST15). A move that had begun is now finished too, out of half of the reserve (VA30). |
| D40 | No number of `read` tokens can take what a payment needs. No token can starve the others. Callers with no token cannot keep a payer from connecting. | limits, The gateway; threat-model | a payer at a door that one token, and callers with none, abuse over HTTP/2; one token fills its room, and a payer is never refused. review: a crowd of readers | SE1, SE2, SE6, SE9, LI1, SE24, SE27, SE39, SE40. |
| D41 | Money moves only by its owner's signature. A signature has effect once, in one ledger. Only the operator's key opens accounts or changes the roster. | api; threat-model | forged orders and openings while leaders die. review: more forgeries and attacks | |
| D42 | A token gives only its scope. A revoked token is refused by every node that has confirmed it, also after a restart or a lost disk. | api; runbook, Tokens | tokens are revoked in mid-payment, and then disks are lost. Scopes: review | SE5, SE6, SE7, SE14, CL24, ED5, SE31, SE18, SE43, RE57. A node that is not admitted gives its status only while it reaches the main shard. |
| D43 | No single member, prover or verifier can get an invalid or uncommitted block anchored, forge a payment, or have a false checkpoint, bundle or bucket adopted. | guarantees P9; threat-model | altered messages to the main shard and to a shard. No member lies with its own key | ST5, VA11, VA19 |
| D44 | Links cannot be read or forged from the network. Bytes from outside are decoded within limits, and crash no node. | threat-model | seven abuses of HTTP/2 at one door; altered messages between nodes | SE1, SE11, VA3, VA4, VA7, SE24, SE26, SE28, SE36. **Still broken by** SE25, LI12. |
| D45 | No answer depends on a clock. | guarantees, The faults | every node's wall clock jumps, by seconds, by an hour and by years | **Still broken by** ED2. |
| D46 | A backup holds every account and receipt in flight at one height, cannot be changed unnoticed, and restores to a new ledger with the same supply. | runbook, Backing up and Restoring | a backup with a bucket and receipts in flight is restored by the runbook's steps, and every balance must come back; a bit is flipped in each file | CL9, CL23, RE3, RE4, RE19, RE29, RE30, RE31, RE32, RE33, RE34, RE35, RE36, RE37, RE38, RE39, RE40, RE41, RE42, RE49, RE43. It needs a cut, as D19 does. **Still broken by** RE34. |
| D47 | A data folder takes one process, of its own node and version. Its `identity` outlives flipped bits. | guarantees; running; runbook | bits of `identity` flip; starts on a folder that is in use, or is another node's | ST3. A data folder of 38db579 is of an older version, and is refused. |
| D48 | Pruning keeps every block with a receipt or bucket still on its way. A replacement is healthy without what three colleagues have pruned. | runbook, Retention | empty disks and deleted indexes after pruning | ST9, ST10, ST25, ST82 |
| D49 | A certificate is renewed with no connection dropped, and an unfit one is not taken up. | runbook, Certificates | every node is given a colleague's certificate, and then a new one, over one open connection | |
| D50 | An error says `refused` or `unknown` with a documented reason. A valid call is refused during faults only for a reason that passes. | api, Paying and Over HTTP | every refusal's reason | CL13, ST73, LI87, LI94. **Still broken by** ST98 and ST93, as D17 is. |
| D51 | Under each overload scenario every balance stays exact, and waits return to normal within 10 s of its end. | overload | only after dear proofs | LI2 |
| D52 | A member or verifier that lies costs time only until the operator stops it. One lie, about staged accounts, is admitted to last. | guarantees, The limits | **not checked** by either; the simulator has liars | VA3, VA4, VA6, VA11, VA17, VA19, SE8, VA14, VA15, VA16, VA43, CL47, ST29. **Still broken by** CO23, CO43, ST26, VA25. |

Two more readings of the same documents added these:

| | Promise | Source | How it is checked | What broke it, and what the fixes cost |
|---|---|---|---|---|
| D53 | A revocation ends the token's open streams, and is for good. | runbook, Tokens | a feed over HTTP. review: streams over HTTP and gRPC | |
| D54 | Nothing of a ledger works in one that is restored from it: no data folder, certificate, token or signature. Old nonces stay used, each receipt in flight is credited or returned, and old evidence still checks against the old genesis. | runbook, Restoring | an old token, signature, nonce, cursor and piece of evidence, and every balance. A data folder and a certificate are **not checked** | |
| D55 | A node refuses a data folder or a peer of a version that it does not know, and leaves the folder as it was. | runbook, Restarting | a folder of the version before, and of the one after. A peer is **not checked** | |
| D56 | An account's owner never changes, an account is never deleted, and the supply never changes. | threat-model; running | every read of an account; openings of a used number; two operators race to open one | |
| D57 | A Python program that saves its `Transfer` first may sign and submit it again after any crash, as often as it likes, and pays once. | clients/python/README, Nonces and restarts | such a program is killed as it sends, beside a leader that is killed | CL60 could spoil the file that it is saved in. CL71 |
| D58 | An error that ends a stream refuses nothing that was sent on it. Each request with no response of its own is unknown. | api, Paying | streams of orders over gRPC while tokens are revoked and nodes stop or fail; a cancellation then shows who has each nonce | |
| D59 | What the Rust client and `kedge verify` accept as evidence, a cut, a snapshot or a receipt in flight is true, whatever the member that gave it says. | guarantees, The limits | every member alters the questions and answers of `kedge export`, `audit` and `evidence`. review: forged evidence | |
| D60 | A client that cannot reach a leader can pay and watch through a follower. | failover; api, When accounts move | `kedge pay`, while no leader can answer any client | |
| D61 | A leader that is slow, or short of disk, hands over by itself. A drained member is given no lead and no proofs, unless no colleague can lead. | README; runbook, Moving a lead | review: full disks and `drain`. A slow leader is **not checked** | PR47. **Still broken by** PR54, PR55, PR56 and LI86. **A cost of SE25's fix:** a drained member is given a block whose proof has 95 MiB or more, once every prover has failed with it. Its shard would otherwise wait until it was undrained (LI38). It is given no other. |
| D62 | An amendment of the roster cannot be replayed or reordered, and sending it again is harmless. | growing | revocations that are early, repeated, rival or forged, while main leaders die | |
| D63 | `/readyz` and the alarms tell the truth: a machine that is replaced, a halted committee and five empty disks each say so. | monitoring; runbook, Alerts | a halted committee, one that waits, and an unfit certificate. review: each of those three | **Still broken by** ST98, whose alarm of lost history is false. |
| D64 | A field or a query parameter that a node does not know is refused, and never passed over. | api, Over HTTP | one unknown word in each kind of call, and in each kind of item | PR31. |
| D65 | A command exits 0 only if it succeeded, and `kedge bench` reports what became of each payment. | benchmarking; each command's `--help` | the operator's commands in each story; a bench's outcomes against every balance, while members die | ED18. |
| D66 | `cargo run --release -- dev` and `cargo test --workspace` work on two cores. | README | **not checked** by either | |
| D67 | A refusal at a limit says when to try again. A payment is declined as busy only while its channel is full. | limits | each refusal at a limit. When a payment is declined as busy is **not checked** | |
| D68 | Orders and credits are each sure of a quarter of a block, and sources take turns, so none is starved. | limits, A shard; overload | **not checked** by either | VA13 |
| D69 | When a shard is offered too much, tokens get equal numbers of orders, however they batch or connect. In one client, payers take turns. | limits, Whose turn it is and The client | **not checked** by either | **Still broken by** PR43: large batches get fewer orders, and whole blocks can go to one token by chance. |
| D70 | Questions about the past take turns, and one whose caller has gone gets no further step. A stream that is not read is closed, and so is a request that does not arrive. | limits, Reads of the past and The gateway | half a request is hung up on. The rest is **not checked** | SE2, SE12. Since then: LI90. **Still broken by** LI91. |
| D71 | `kedge prepare` changes nothing in the ledger, and gives a node nobody else's secrets. `kedge admit` admits only nodes that answer, returns when they work, and can be run again if it is interrupted. | growing, Adding nodes | growth, with silent nodes and with leaders dead, and with no look at the secrets | CL9, CL10, ED1. From another copy of the operator's folder, `kedge admit` now needs `--never-started`. |
| D72 | A bucket of any size can move, if memory allows, and an overloaded shard still moves buckets. If the command stops during the copy, nothing moves. | growing, Moving buckets | only buckets of up to about 70,000 accounts, in review | VA1. **This no longer holds above 33,030,144 accounts,** which are counted in pages of 128. Such a bucket is refused, and stays in use where it is. That bounds what a liar can have staged (VA12). |
| D73 | A rebalance moves the fewest buckets that it can, ends with no shard two buckets ahead of another, and sends nothing to a shard that does not answer. | growing, Moving buckets | a rebalance to a silent shard; one that is killed with two leaders, and run again | CL17, PR30. |
| D74 | A node takes a roster only with three main members' signatures, and one that was down learns it by itself. A cluster file works while any node that it lists is there. A new shard changes no earlier audit or export. | growing, How the news spreads | growth, a relocation and a replacement under faults, with clients that have the old file; seven forged rosters; a node that was down learns with no main shard | ED27, ED28. **Still broken by** ED28, for a client that was idle while nearly all nodes moved. |
| D75 | `kedge relocate` refuses while the node runs anywhere else. `replace`, `relocate`, `prepare` and `renew` first bring an old copy of the operator's folder up to date. | growing, Changing an address; running | `relocate` and `prepare`, from a copy that is older than a shard. The other two are **not checked** | CL15, SE45, RE50. **Still broken by** SE46, if a replacement is in no roster. |
| D76 | With no operator, a committee goes on when two members are dead and a survivor restarts with an empty disk, or when a zone is silent and a survivor restarts cleanly. | seats, For operators | two members of each shard die, and its leader loses its disk. review: a silent zone | |
| D77 | A machine that has been replaced acknowledges nothing and confirms no read. It stops for good once it reaches a colleague. Two processes of one generation in one seat raise an alarm. | seats, Generations; running | a replaced leader wakes alone, and is asked to read and to pay. The alarm is **not checked** | SE10. **It now takes two colleagues to stop it,** or its own log, since one may lie (VA6). |
| D78 | At SIGTERM a node hands over and stops within five seconds. It exits with a message if its disk fails. It changes nothing and refuses to start if a setting is unknown or a port is taken. | running, On many machines | SIGTERM, an unknown setting, and each port. A failed disk is **not checked** | |
| D79 | `kedge bootstrap` succeeds only when every committee has a leader. | running, On many machines | it is run while a shard has no majority | CO25 |
| D80 | Running `kedge dev` again resumes its ledger, and Ctrl-C stops every node, even one that was restarted by hand. | running, On one machine | Ctrl-C after members were restarted by hand, and a second run | |
| D81 | Once a zone is named, `init`, `prepare` and `restore` refuse three seats of a committee in one zone or on one host. Leaders go home after a restart. | running, Zones | `init` only. The rest is **not checked** | |
| D82 | Three members of a shard cannot spend without owners' keys, or create money. With two verifiers they cannot hide new money from `kedge audit`. The authority's key signs no header, verdict or main block. | threat-model | **not checked** by either | |
| D83 | Acknowledgements resume within 600 ms if a leader is killed, and 1 s if it is paused or cut off. No credit takes over 3.5 s when any one machine is lost. A follower's death costs credit p99 at most 10%. A shard says within 1 s that it has no majority. | failover | **not checked** by either; `kedge-lab scenario` measures each | **Still broken by** LI10. |
| D84 | Load alone elects nobody. One slow machine moves a lead at most once, and five equally slow ones do not move it. | failover, A leader is slow | **not checked** by either; the drills measure it | LI9. |
| D85 | A lost link between two leaders, between a prover and the verifiers, or between a leader and most other committees costs only seconds, with no operator. | failover, A machine is only half broken | links between committees are cut, as for D35 | LI5, PR8, PR9, PR17, PR18. **Still broken by** LI39, for a proof of over 96 MiB. Also by LI86, after a drain, by PR48, if only drained members have such links, and by PR57, beside full disks. |
| D86 | `/readyz` gives 200 only once a node has caught up and replayed its log. The console and `/metrics` need a `read` token, and the console checks the signatures of the headers that it adds up. | monitoring | `/readyz` while a committee waits, and `/metrics` with no token. The console is **not checked** | |
| D87 | Evidence never expires, and does not pass with any bit flipped. Its page has all that is needed to write a checker. | evidence | a checker that was written from that page; 2,000 flipped bits for it, and 100 for `kedge verify`, in each of two pieces. Expiry is **not checked** | |

The fixes since 38db579 made these promises:

| | Promise | Source | How it is checked | What broke it, and what the fixes cost |
|---|---|---|---|---|
| D88 | A committee of which three or more members restart together serves nobody until the others have answered. It says what it waits for, and goes on by itself. One or two may restart with no such wait. | guarantees P12; rejoining | two and then three restart beside a silent committee; four old disks beside a member that stayed up. review: a loss of all power from which one shard stays down | CO27, CO47. See B25. |
| D89 | `kedge pay` exits 0 only for a payment that is credited or will be, whatever `--wait` says. | running | `--wait acknowledged` and `final`, also with `--stdin`, to payees that exist or not, on a shard that is paused or not | CL25, CL28, CL43 |
| D90 | A salted transfer whose nonce went to an identical one with no salt is a `LOOKALIKE`, so a payer is never told that its own payment is another's. | api, Several processes | salted and bare resends, before and after a move and with leaders dead; some users leave the salt out of a resend, judged as D9 | CL29, CL33, VA51 |
| D91 | After `kedge replace`, every node that has heard of it refuses the old machine's certificate, and so do the command and the Rust clients that have the new cluster file or have read the roster. So does a client that has the new `authority.pem` and enforces its name constraints, as OpenSSL, Go and rustls do, and a Python client that has the new cluster file. | running, Replacing a machine; threat-model | the old certificate dials every other committee, and listens for forwarded calls and for commands. Its colleagues, and a client with the old file, are **not checked** | SE19, SE32, RE58. **Still broken by** SE42, SE44, SE47, RE58. |
| D92 | A committee of which any member has the mark `state/has-run` is never bootstrapped, even with `--never-started`. | running, On many machines | twenty empty disks, with one mark left in each committee, and that flag | CL16. If a member cannot write its mark, the first start needs `--never-started`. |
| D93 | With a retention, the main shard's archive stops growing, and each height is answered rightly or refused as pruned. | runbook, Retention | main members prune, lose disks and files, and are each asked for heights throughout; their files are counted | ST14, ST24, ST25, ST40. **Still broken by** ST26: liars beside other faults, or beside a small `disk.answer_bytes`, can have a member refuse heights that it keeps. |
| D94 | A node whose own certificate is invalid by its clock goes by its colleagues' clocks. One with a sound clock and a valid certificate takes nobody's word for the time. | runbook, Certificates; threat-model | clocks that are years out, for answers only, as D45 | **Still broken by** ED2, LI12. |

The other targets of speed, in overload.md and performance.md, have no rows. Those pages report each as met or missed, and promise neither.

These open bugs break no promise, since the documents never made one that covers them: what is left of SE18 and SE19, the checkpoint that LI36 puts off, the name that CL123 uses up in the example shop, and the delays LI24, LI30 and LI60.
Nor does what is left of ST67, which takes a step that the runbook forbids, or of PR63, which is in the check. [The list of bugs](../bugs/README.md) has every bug's end state.

## What no run here shows

Its losses of power take back writes that were not synced, but never the making, renaming or deleting of a file. The simulator does that.
Only wall clocks are wrong, and no sync fails. Neither check has more than three shards, or a heavy load.
Once the main shard has a retention, `pruned` is excused for a read of several balances, whichever committee said it.
