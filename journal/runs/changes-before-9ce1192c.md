# Changelog

## Since 38db579

Only bugs were mended. [The list of bugs](../bugs/README.md) links each one's file, with what its fix cost. Those that are open are in the README's [known issues](../../README.md#known-issues).
**If you run an older ledger, read [Upgrading](#upgrading) first.**

Under a calm load the fixes cost about 8% more CPU for each payment, and a killed leader's pause is about 15 ms longer. Most of that CPU is probably the allocator's new settings (PR1). These are three alternating runs on one quiet
machine of 32 cores, as median and range: `scripts/peak.sh 4 1000000 10000 30 peak`, and for the last two rows `kedge-lab scenario leader-killed`. The most that a shard can carry has not been measured again.

| | 38db579 | 849d732b, with the fixes up to then |
|---|--:|--:|
| 99% of credits within | 934 ms (934 to 955) | 943 ms (943 to 945) |
| 99% acknowledged within | 18.7 ms (18.7 to 20.4) | 19.4 ms (19.1 to 19.7) |
| the nodes' CPU for a payment, outside proofs | 468 µs (464 to 490) | 507 µs (504 to 527) |
| the pause when a leader is killed, median of ten | 29 ms (28 to 29) | 43 ms (41 to 44) |
| the worst of those ten | 45 ms (32 to 46) | 61 ms (52 to 75) |

### Upgrading

**A ledger cannot be upgraded in place.** The messages between nodes and the data folder have new versions. A new node refuses an older
data folder, says so, and leaves it untouched, so the old build can still run on it. To upgrade, back up with the old build and restore with the new:

1. Stop all clients, and wait until their last payments are final: `kedge status` then shows `sealed` equal to `anchored` for every shard, and stays so.
2. With the old build, save each shard's feed if you need the history (`kedge follow SHARD --from 0 --json`), and run `kedge backup`.
3. Stop the old ledger for good. Keep its data folders until the new one works.
4. With the new build, run `kedge restore`, start the new nodes on empty data folders, and run `kedge bootstrap`.
   [The runbook](../../docs/operating/restoring.md) has each step. Take `disk.rollback_wait_ms` out of the topology's settings, if it is there.

That keeps every account's number, owner, balance and next nonce, and settles the receipts in flight. **It loses:**

- every payment after the backup's height, even a final one, which is why the clients stop first;
- all history: statements, the outcomes of old nonces, past balances and the feed;
- the ledger's identity. Clients need the new genesis, authority and tokens. Orders that were signed for the old ledger are void, and
  every saved cursor must go back to `0.0`. Evidence from the old ledger still checks against the old genesis.

### Formats and protocols

| version of | at 38db579 | now |
|---|--:|--:|
| the messages between nodes | 4 | 8 |
| the data folder | 3 | 6 |
| a shard's checkpoint | 3 | 5 |
| a main checkpoint | 3 | 4 |
| a proof | 2 | 3 |
| a witness | 1 | 2 |
| a record of the main shard's archive | 1 | 2 |

Some lines below name a version on the way to those.

- The `Node` service's instruction `vouch` is gone, and its number is reserved. `force_start` and `stop_waiting` are new, for the last resort (CO1, CO5).
- An instruction to a node needs `Question.signature` as well as an `operate` token, and is otherwise refused with the new reason `UNSIGNED`. A cluster file
  that names the `operator_key` needs no change. Any other needs the new `token_key`, from `kedge token operate --with-key` (SE7).
  A challenge is good for one instruction, and for at most a minute (SE21). The Rust client gives `Unknown` for an instruction that was sent and not answered (SE22).
- A link is closed if its kind of traffic is not one that the peer's role needs (SE11).
- A node's certificate holds, in its serial number, the latest generation that the node may claim. `kedge replace` and `kedge renew` set it.
- A leader asks its followers after a seat that it misses, with the new messages `Seek` and `Found`, and does not excuse a seat that they hear (SI1).
- Each entry of an append carries four bytes of checksum. A member whose own copy fails it in memory aborts, and says so (ST6).
- A leader has about 12 MiB of appends on their way to a follower, and not 64 (CO9).
- A prover holds its witness twice, and not five times. The messages are the same (VA29).
- `kedge` uses no huge pages, and gives empty pages back at once. The second cost a follower about 8% more CPU outside proofs, in one run. The first, and a shard's capacity, were not measured (PR1).
- An order to move a bucket is refused as `MOVING` until the bucket's last adoption is final, so a second move waits about one block and proof longer (PR6).
- A shard's checkpoint and the data folder are version 5. No member closes a block while those that lack their anchors hold 96 MiB, and each header commits to their sizes.
  Past 8,388,608 staged accounts, or fewer under a lower `block_operations`, a parcel's entry must carry the operator's order or the anchored hand-over. A source sends that order in the new message `Order` (VA25).
- A shard that becomes short of disk pulls again at once, so that its sources stop sending it buckets. It takes those that have left already, and the receipts ahead of them, out of the first half of its reserve.
  A member's messages tell its colleagues whether it has that half (VA30). A leader that lacks it passes the lead on, if three followers have it (PR11), with a pause of 10 s that doubles each time (PR17).
  A shard's lead goes to a member that hears the main shard before one that has room. A short leader has that tried before it transfers (PR18). Both prefer a member that is not drained (PR47).
  A leader that lacks half of its reserve passes the lead to a short follower if those with room do not hear the main shard (LI70).
- A shard that is short of disk also tells every other shard's followers, every 2 s, in a `Detour`. So a move there is refused just after a lost link or an election too (PR10, PR13).
  An order that has waited for a block is checked again (PR14). For 3 s after its start, a member puts off a move to a shard that it has not heard from (PR15).
  It also puts one off while a single follower has passed on a warning, until the destination denies that (PR16).
- A batch with payers on several shards waits for a round of the log while a bucket is being adopted, so that `replayed` and the answers to salted batches stay true (VA51).
- A member that is short of disk puts off a checkpoint unless an eighth of its size would be left for the log (VA46).
- An order to move a bucket that cannot leave yet is refused at once, and no longer when the next block begins (VA45).
- A member asks for up to 12 MiB of a checkpoint at once, where it asked for one chunk. Its colleague may queue that much for it (LI11).
- A certificate's serial number holds the time at which it was issued. A hello carries its speaker's clock, and a node whose own certificate is invalid by its clock judges certificates by its colleagues' clocks, also for the calls that it forwards (ED2, LI12).
- A new amendment revokes a replaced machine's certificates, and `cluster.toml` lists them under `[retired]` (SE19).
- A node's certificate has a third name, which spells its generation. A node of an earlier build refuses it, so upgrade the nodes before you renew or replace (SE19).
- The new instruction `inform` hands a node the roster (SE18). After a token is revoked, a follower's first read can wait one more heartbeat (SE43).
- A node writes `state/time` in its folder at its start and each hour (LI12).
- Once a ledger has been amended, every node tells one other its edition every 5 s (SE31).
- The second half of a shard header's `checkpoint` field is now a digest of the block's times and past balances. The header's size and encoding are the same (ST5).
- Members ask one another to sync their archives before a checkpoint, and say which records they have lost, with three new messages (ST2, ST11).
- Each record of the log names the newest entry that is known to have committed, in 16 more bytes. A leader that sends a member for a checkpoint shows the terms which that replaces,
  and a data folder keeps them in a new file, `lineage`. A member refuses a checkpoint that contradicts what it knows to have committed (CO22, CO40).
- The file `lineage` names its ledger and committee (CO44).
- A member that is sent for a checkpoint asks its other colleagues for their lineages, with two new messages, and keeps only what two seats show (CO43).
- A term names its leader's boot in its low 30 bits, so the messages between nodes are version 6. Statuses and `kedge_term` show the number of the election, and a checkpoint's file name has the whole term (CO42).
- A leader that alone has halted keeps trying to hand over (CO41).
- A data folder has a new file, `pruned`. The index names its ledger and shard, and the blocks that it had to skip. One that names no owner is built again (ST3, ST9, ST11).
- A proof is version 3, and a witness version 2: an empty hash takes one bit (VA2).
- A shard's checkpoint is version 4, and each header commits to the last anchor that the log had at its seal (VA19).
- A record of the main shard's archive is version 2, and repeats an idle shard's header every 64 main blocks (ST14).
  A main member keeps a record that it cannot check only once all its colleagues have been asked, and prefers what two have sent, and then what makes the most recent cuts. Such a refill takes a second or more longer (ST26).
  If some colleagues answer late, a round of asking can take several seconds more (ST40).
- A main checkpoint is refused unless it has exactly each shard's last 32 anchors (VA11).
- A main member whose log has skipped a block's signatures refuses to give the roster, and after 10 s raises an alarm (ST27). It starts again from a colleague's checkpoint once three others have archived that block (ST28).
  If it leads, and cannot gather them in 5 s more, it passes the lead to a member that has the block (ST29).
- A pull says whether its shard is short of disk (VA18), and a follower passes a pull's evidence on to its leader (LI5).
- A shard's leader that sends a candidate again also has one follower send it, in turn. That about doubles those messages while a block waits for its anchor (PR8).
- Two shards' leaders that have lost their link tell each other about disks and moves through a follower, in the new message `Detour`. It is part of version 6 (PR9).
- A shard's leader passes endorsements on to a prover that still lacks them after 300 ms, in the new message `Endorsed`. It is part of version 6 (VA48).
- `Submission.relay` has a follower pass openings or a move on to its leader. The Rust client sets it after 1.5 s (LI7).
- Each message between members carries two epochs, and says whether its sender has halted. A roll call says whether it has an operator's word, and its answer says whether the disk is wiped (CO3, CO14).
  A ballot without a vote now marks a wiped disk (CO19), as which a member also counts when it has lost its whole log (CO36). After 2^24 elections, a term can rise by at most two in a heartbeat (VA4). [rejoining.md](../../docs/internals/rejoining.md#the-rules) has the rules.
- Each message between members names its sender's doubts, and `NewestAnchor` pairs each answer with its question. A committee now waits for the others whenever
  three or more of its members restart together, and not only when all five do. Its members that stayed up are not ready meanwhile (CO27, CO47).
- A member hears no doubt from a message to another boot, so a late one between two ended processes does not make a committee wait (CO72).
- A main member signs no block until it has checked that its disks are not old, and has replayed its log (CO45).
  Its question to the shards names its edition of the roster, and a member that knows a later one shows that before it answers (CO46).
- Each shard logs every edition of the roster, in a new kind of entry, and an amendment is answered only once one shard has. So it takes about 50 ms longer, and while no shard
  works it ends as unknown, though it is in force. `kedge admit` and `revoke` then fail, and `relocate` and `replace` go on with a warning. The messages between nodes are version 6 (CO46).
- A main member gives a cut only once it has heard that a shard has logged that main block, or a later one. That takes three new messages, a new kind of entry, and as a rule one round trip.
  It takes 300 ms more if the block anchors no shard that works, and the cut is refused as `NO_MAJORITY` if the member reaches no shard that works (CO53).
  A shard with less than half of its disk reserve logs no block for a cut (CO56). An added shard counts, for cuts and amendments, once it has received money (CO58).
- A roster's evidence is the main block that made its edition, and not the newest. The main checkpoint carries that block, and is version 4. So the data folder is version 6, and the messages between nodes
  are version 7. A ledger that ran on a build with folders of version 5 must also be [backed up and restored](#upgrading) (CO53).
- A member asks its colleagues before it prunes, with the new messages `WantKept` and `Kept`, so the messages between nodes are version 8. It keeps a block until three members' retentions have passed it,
  or three colleagues that keep it have synced it. Before, members with a shorter retention could leave a block on one disk (ST41).

### The operator's commands

- The runbook's steps for a restore stop the clients first, and tell lost payments by their nonces (RE4).
- `kedge key new`, `init`, `restore`, `prepare`, `seed` and `backup` sync the names of all that they make (RE10). `kedge relocate` and `replace` move a node's settings too when they are run again after a failure (RE11).
  A move that is killed and given up is taken out of those settings again. Until then it is noted in `operator/moving` (RE14).
- No command puts back a setting that the operator has taken out of a `node.toml`. With `retention_blocks`, that deleted history. A command that has to make the file afresh shows its settings (RE18),
  and gives it no retention (RE54).
- The runbook's restore lists each payment that `settled.csv` calls `returned`, unless it is known to have come back in the old ledger, and gives owners those lines (RE19).
  Owners strike out a payment that was cancelled or lost its nonce (RE29), and sign anew one that the new ledger declines (RE30).
  The payment that took such a nonce stays listed (RE31), each payer signs in the order of its old nonces (RE32), and a file holds only lost payments (RE33).
  A payment of unknown end goes last (RE34), only a file's payments go into a file (RE35), and a pruned feed is saved from where it begins (RE36).
  A payment of unknown end is signed again only if its nonce shows it as lost (RE37).
  Owners also pass over a refusal and a lookalike (RE39), and count a payment that had several nonces once (RE40).
  A second restore judges each signing in its own ledger, so keep the feeds, the first export and `settled.csv` of every restore (RE41, RE42).
  Owners can find an order on paper in which no confirmed payment waits for one of unknown end (RE34).
- `kedge relocate` and `kedge replace --address` make an amendment each time, even to the address that the roster has (RE20).
- A command that locks the operator's folder makes `cluster.toml` again if it is missing (RE21). `kedge replace` says so if the nodes refuse that file's token (RE22).
- `Client::status` asks up to five more nodes for the roster if the first does not give it (RE23).
- `tls.key` may hold several keys, of which a node takes its certificate's. So `kedge renew` leaves a usable folder wherever it is interrupted (RE12).
- `kedge prepare`, run again for nodes that are not admitted yet, lists the same folders and adds no more (RE13).
- `kedge wait` gains `--generation` (RE6), needs three ready members, and waits for a main member to catch up (CL8). "Safe to stop" counts full disks (RE5).
- `kedge admit` starts each committee as soon as it is admitted (CL9). `kedge relocate` refuses a node that runs (CL15). `kedge token --id` refuses a revoked id (CL24).
- `kedge status` no longer says that a committee needs a disk when it has elected a leader whose followers are catching up, and `kedge last-resort start` refuses that committee (SI7).
- `kedge revoke` does not wait for nodes that are only prepared. Those check each token with the main shard, and give no status without it (ED5).
- `kedge replace` revokes the old machine's certificate, and `kedge revoke NODE` finishes that if the main shard was down (SE19).
  It also writes `operator/authority.pem` again, with name constraints by which plain TLS refuses the old machine. It has room for about twenty nodes (SE44). The Python client reads `[retired]`.
- `kedge revoke NODE` also goes by the certificate that the node shows, and fails if that is later than what it has revoked (SE47).
- `kedge revoke` tells the nodes that it can reach and their peers cannot (SE18).
- `kedge renew` takes a generation from its clock only if it has no roster from three main members, and warns then (SE42, SE45). It also goes by the certificate that the node shows, which the Rust client gives as `shown_generations` (SE46).
- `kedge rebalance` ends though somebody else moves a bucket (CL17). `kedge bench` counts a silence from the start of the run (CL19).
- `kedge last-resort start`, `stand-in` and `serve` are new, and `kedge vouch` is gone. They need `--accept-data-loss`, and `start` and `serve` refuse
  while a safe step would do. See [the runbook](../../docs/operating/disasters.md#the-last-resort).
- `kedge last-resort compare` reads stopped members' data folders, and lists the orders that keeping only one log can lose, and those that a leader overwrote (CO70, CO71). `stand-in` warns if it takes a generation that its folder never made (CO23).
- A member that knows no leader raises an alarm once it has refused its vote for five election timeouts to a log that lacks committed entries (CO43).
- `kedge switched-off` must name every machine that is down, and does without only one in each committee that is not excused.
  For a shard it finishes only once the main shard has elected.
- `kedge replace` needs a leader in the node's committee, and always fences the old machine. It goes by no single node's word for a generation.
- `kedge bootstrap` and `kedge admit` start five empty disks only from the folder that knows them to be new, or with `--never-started`.
  A member now writes `state/has-run` in its node's folder, which the unit in `deploy/` allows, and no committee with such a mark is bootstrapped. If a member cannot write there,
  the first start needs `--never-started`. A node's status has this as `has_run_before` (CL16).
  `kedge admit` starts a shard that an interrupted run left empty, and needs no main shard for that. It fails unless every added shard has a leader (ED18).
- `kedge replace` and `kedge relocate` can take the last member out of the preferred zone, and warn (RE48).
- Every new node's folder has a `generation` file, so it can be copied over that of a replacement in the ledger before a restore (RE49). `kedge renew` removes its 0 if another copy has replaced that node (RE50).
- A failed read of `cluster.toml` no longer puts token 0 back into it (RE57). `kedge renew` and `kedge replace` fail if the node's old `certificate.pem` is there and cannot be read as PEM (RE58).
- `kedge lead` and `kedge drain` find a member that was added or moved since the cluster file was written (ED27).
- `kedge move` no longer fails for a bucket of whose earlier moves the destination has not heard (ED29).
- `kedge backup` removes the hidden drafts that killed backups have left beside its folder (ED20).
- `kedge restore` writes `settled.csv` before the ledger's own files. It and `kedge init` tell a folder that an interrupted run left from a whole ledger (ED19).
- `kedge dev` fails, and says why, if a committee that has run has five empty disks. It used to wait in silence (ED12).
- Commands that change the operator's folder take turns, and of several `kedge init` or `kedge key new` for one path only one succeeds.
- `kedge status` says which other committee a committee waits for. A node's status has that as `awaited_committees`.

### Paying and reading

- A payment is answered as soon as it is acknowledged if too many of its token's calls already wait for the payee's shard, or for finality (LI1).
- A revocation ends a token's open calls as well as its streams. A payment that is under way ends as unknown (SE5, SE17).
- The Python client checks that each node has the name under which its cluster file lists it (SE20).
- Every cursor ends with its ledger's mark, such as `12.3@9f86d081884c7d65`, and another ledger refuses it as `other_ledger`. A restored ledger also refuses a cursor with no mark,
  but for `0.0`. The schema gains `Place.ledger` and `Failure.ledger`, `Client::feed` gives a `Cursor`, and `kedge follow --json` gives each record's `next` (RE3).
- The statement of an account that has moved refuses a cursor with neither a mark nor an epoch, but for `0.0`. A record's place used to give earlier lines again (CL80).
- It also refuses a feed's `next`, and a place that was marked by hand, and so does the `Node` service. **A statement's `next` in the account's first home has a mark of its own,** which fits no other place.
  One that an earlier build gave is refused once the account has moved: begin again at `0.0` (CL81).
- `Describe` and `GET /v1/ledger` ask the shards at each call, and believe a map only from two members. They gain `silent_shards`, and fail if no shard answers.
  In Rust, `Client::survey` replaces `recent_map` (PR30, PR33). Openings are no longer refused as being of several shards by an old map (PR32).
- A stopped shard no longer blocks openings, anchored reads, evidence, resends or statements of accounts that were elsewhere at the time asked about (LI65).
  It still can block statements and reads at a height, at a front door where more than about eight of those a second do need that shard (LI67). That is open as LI69. Lookups and resends do not wait so (LI68, LI77, LI82).
  A statement no longer goes back to the first home for each empty stay, and gives an empty page with `more` if those have taken half its time (LI66).
- Over HTTP/1.1, an answer that comes before the request's body has been read says `Connection: close` (PR31).
- Evidence of a payment whose block is pruned during the call is refused as `not_kept`, and no longer as `pruned`. Rust gains `Client::outcome_evidence` (PR42).
- Resends of a batch that was paid at another home no longer pile up at the leader, and hold up the other payers of their token (LI90).
- Resends that wait for a stopped former home no longer hold up a client's other resends (PR44).
- `kedge pay --file` says each line's nonce on stderr before it sends it, so that a restore can make the lost lines of a killed run (RE38, RE43). A script that pipes its stderr must read it.
- `kedge pay --file` no longer advises a rerun for a line that is no longer kept (CL96).
- The `Node` service marks and checks cursors too. In Rust, `Member::feed` pages one member's feed with them (RE9).
- `kedge statement` prints the lines that it has read before it fails (RE7). `kedge follow --from` needs no main shard (CL14).
- The newest cut and the newest roster are asked of two main members (CL23). `audit`, `export` and `backup` pass over a member that shows the wrong receipts (CL21),
  and `kedge evidence payment` refuses evidence of another order (CL22).
- Reads of evidence, cuts, rosters and snapshots believe a denial or a refusal only from two members. `Client::wary` asks the same of other reads (CL27, CL31, CL32).
- `kedge pay` prints the `--nonce` and `--salt` of each payment on stderr before it sends it, and takes `--salt` back for a resend. Its JSON has `salt`.
- A salted transfer whose nonce was taken by an identical one with no salt has the new state `LOOKALIKE`, and had `CONFLICT`. It is exit 9 of `kedge pay --salt`, and `Lookalike` in Rust and Python.
  An older Python client reports it as `Unknown`. The `Node` service gains the question `salted` (CL29).
- `kedge pay --salt` also exits 9, and not 4, if the nonce went to a payment with that salt and other terms (CL33).
  A restored ledger takes only the salts that the command printed for it, and any other is exit 7 (CL36).
- **In a restored ledger, `kedge pay --nonce` with no salt needs the new flag `--ledger`,** and is exit 7 without it (CL40).
- **A payment of `kedge pay` or `--stdin` never takes a second nonce.** One user's commands on one machine take turns, by a lock file in the temporary folder. One that loses its nonce to another machine,
  a wallet or a `--nonce` exits 4, and a stream stops there. It exits 9 if the winner may be its own resend. A stream reads the payer's nonce for each turn, so one of 100 payers in rotation is about a tenth as fast (CL37, CL41, CL42).
- **A refusal of `kedge pay` is exit 6, and was 4,** once it has printed a nonce. A wrong key or a token that may not pay is still exit 4, and with `--json` its `nonce` is null (CL42).
- `kedge pay` can wait for its turn for a whole `--timeout`, before that of the payment begins (CL55, CL56).
- A conflict of `kedge pay --salt` is exit 9 if an earlier version printed the salt, and the advice names that version's later nonces (CL54). The folder `kedge-pay-UID` of that version can be removed (CL42, CL49, CL50).
- The Rust wallet gains `saving`, which hands over each batch before it is sent (CL48). **A payment that is saved takes no second nonce, and ends unknown if it is refused** (CL52).
- A new genesis has the number of trial accounts in its salt, and `kedge pay` believes the cluster file's number only if they agree. In an older ledger it asks about trial payees like any others (CL43).
- `kedge reconcile` and `kedge bench --check` wait for the ledger to be at rest before they judge it, and fail if it is not (CL44).
- A download that has taken half its timeout is asked of a second member as well (CL45).
- A download that passes 8 MiB is dropped and asked of the next member, and after two such the limit is 16 times higher. So large shards are asked for three times or more (CL46). One member does not raise it while another says that it is busy (CL51).
- A refusal of `kedge pay --nonce` or of `kedge cancel` is exit 6, and was 4. A `kedge cancel` that comes too late is exit 8, and was 4.
- `kedge pay` exits 0 for a payment that is credited, and 3 for one that is declined, also when finality is late or stdout is closed.
  With `--wait acknowledged` or `final` it exits 0 only if the payee exists. It exits 3 if there is none, and **5 if the payee's shard is silent until the timeout,** unless the payee
  is a trial account (CL25, CL28). `kedge restore` counts among the trial accounts only those that the backup has.
- `kedge pay --stdin` takes one kind of separator in a line, and no empty payer, payee or amount. It refuses a line such as `1,2,1,000` or `1 2 1 000`. It names each line that did not
  go through, and the line at which it stopped. Its JSON has `line` and `unsent_from_line`. A stream with a decline and unsent lines is exit 4, and was 3.
- `kedge pay --stdin` and `--file` refuse a last line that has no line break (CL26).
- `kedge pay --file` refuses a field with a line break in it. `--after-pruning` and `--after-restore` now take `PAYER/NONCE`, which the command names.
- One order of a batch over several shards can have the new state `REFUSED`, which is `refused` over HTTP. An older Python client reports such an answer as `Unknown`.
- The Rust wallet has `unsettled_batch`, reads its nonce again after a second, and cancels refused nonces that hold up a resend or a cancellation.
  Its `unsettled` no longer lists a payment that a cancellation has settled (CL76, CL77). It keeps one whose cancellation is refused as not kept, since that may have been paid (CL104).
- `kedge pay --file` exits 3 for a line that was sent earlier and is being returned, whatever `--wait` says (CL85). `kedge pay` refuses `--salt`, `--ledger` and `--after-pruning` where they do not apply (CL89).
  `--file` refuses a line that may have been paid with other spaces round its reference, before the run or during it (CL100, CL103, CL105).
  `--stdin` refuses an amount with a thousands mark and decimals, or a word, behind it, or a sign before it (CL90, CL91, CL107).
  `--stdin` and `--file` refuse any amount below 1,000 that is followed by a field such as `000€`, `101` or `123-456`. If that is meant, write the amount with four digits, as in `0005` (CL109).
- A read is refused as no longer kept only once three members say so, with the earliest of their cursors. While fewer answer, it ends as unreachable at its timeout (ST66).
  A member that was silent at one such refusal is not waited for at the next (CL108).
- An order whose time runs out while the client is still connecting to a leader fails as unreachable, where it said that there was no majority (LI87, LI94).
- A salted transfer is known by its salt, and no longer by its signature (CL87). `Pay` refuses a batch of several transfers that has a salt in it (CL88).
- Python's `Client.submit` raises the new `TooLate` for a cancellation that lost to a payment, where it raised `Conflict` or `PartlyPaid` (CL86).
- Python gives a node more time for a large batch that it could not answer in 2 s (CL117), and goes on to the next node after an answer that falls short of `wait_for` (CL121).
- Of a batch from `Wallet::saving` that is sent again, only the first order's events count. The guide did not say so (CL118).
- The parts of a batch go round a stopped shard even if no bucket has moved. Such a batch could be refused whole, and now ends partly unknown (CL119).
- Evidence of a balance waits for an account whose opening is not yet final, where it said that there was no such account (CL120).
- The API's reference now says that `in_flight` from `Cancel`, or from a `Pay` that did not wait for the credit, may since have been credited or returned (CL122).
- Python's `Key.save` syncs the name of the key's file too (CL75).
- Python's `Client.cancel` raises `Unknown` where it raised `Refused`.
- Python's `Client.close` closes the connections only once no attempt is under way. A call on a closed client raises `Refused`, `Unknown`, `Pending` or `ReadFailed` with the reason `closed`, where it raised `RuntimeError` (CL60).
- A Python client makes new connections in a forked process. With a `transport` that another process has used, its calls fail with the reason `forked` (CL71).
  `Submission.payments` can only be read (CL72). A call waits for its thread to end, and can outlast its timeout by half a second (CL73).
  A payment for which no thread can be started raises `Unknown`, where it raised `RuntimeError` (CL74).
- The example shop keeps `shop.db` and `parcels` beside its key file. **Move an existing `shop.db` there before you run it again.** It never charges an order whose nonce was cancelled.
  It looks for a new order in the customer's statement first, with Python's new `Client.transfer_for`, and refuses it if some of the customer's orders are no longer kept (CL30).
  It refuses books that were kept for another ledger, as before a restore (CL35).
  It marks a cancelled order for every copy of its key, with a payment of 1 from the customer to itself (CL38). It refuses a price of 0 before it writes the order down (CL123).

### Settings, limits and alarms

- A member that is short of disk begins no checkpoint that cannot fit, so that no longer counts in `writes_without_room` ([LI23](../bugs/li23-a-draft-that-filled-the-disk.md)).
- A running member notices a file that is removed or replaced under it, within `disk.scrub_seconds`. It fetches an archive file again ([ST50](../bugs/st50-a-lost-archive-file-that-is-open.md)),
  stops for a log file (ST51), and writes a small file such as `identity` again. If it cannot do that, its alarm is `it cannot read its log back, or mend a small file` (ST52).
  It mends nothing in a folder that has become another node's (ST56) or lacks the log in use (ST58), and does not take a write that found no room for damage (ST57).
- A member no longer prunes records that it has failed to read because its colleagues have pruned them (ST75).
- A start erases no record on the word of the index or of the file `pruned`, which may be a colleague's (ST81), or date from a moment when the files were out of reach (ST93).
  A member that lacks what three colleagues have pruned waits up to 10 s for the fourth to send it, so a replacement can be healthy that much later (ST82).
- A node refuses to start if its archive files hold different numbers of blocks. It used to delete all but one kind (ST94).
- A running member whose disk fails to read its index no longer exits. It refuses the questions that need the index, and builds it again once reads work (ST80, ST88).
- A member whose newest checkpoint has been deleted makes another as soon as a colleague asks for it (ST76).
- A halted member applies its log as far as its disk shows it to have committed, and is no longer halted if that makes the missing block (ST67).
- A node that refuses a folder without a legible `identity` no longer says to empty it. The runbook says how to [write the file again](../../docs/operating/disks.md#a-folder-without-its-identity) (ST59).
- A prover whose block is taken from it unfinished sits out until it has mended ([LI22](../bugs/li22-a-prover-that-never-finished.md)).
- So does one that falsely says that it has finished (LI28). A block waits for a busy prover that would take under half as long as the free one (LI27). A follower that is a little late gets fewer whole proofs (LI25).
- After a slow proof, a stuck prover is waited for about as long as that took, not three times as long (LI31).
- The leader also proves the oldest block once that is `limits.unanchored_ms` late, which burns one more proof when all provers are short of CPU ([LI33](../bugs/li33-four-stuck-provers.md), LI32).
- A prover cannot take back that it has finished a task ([LI41](../bugs/li41-a-prover-that-finishes-again-and-again.md)). A block that still lacks several segments when its time is up is proved whole ([LI42](../bugs/li42-two-stuck-segments.md)).
- A leader that has recovered no longer hands over for having been slow (LI9). The verifiers of a block that is on time no longer depend on its prover (SI13).
- A proof whose last segment is 200 ms late goes to four verifiers at once, as other second attempts do ([LI19](../bugs/li19-a-lost-segment-and-dead-verifiers.md)).
- One token's calls that wait for one shard get three quarters of that token's share of [each limit](../../docs/reference/limits.md#calls-that-wait-for-one-shard) (LI1).
- Tokens that can pay are metered as readers are, with the new gauge `gateway.pages` (SE9). One token holds at most 2,688 of 4,096 connections (SE6).
- A request is charged among `gateway.pages` until its call ends, and is decoded only once all of it has come (SE23).
- So are a stream's waiting requests and replies, a relay's buffers, and a question for many balances. A stream whose token has no page left is broken off, as unknown (SE24, SE27).
- Long requests and replies, and streams that are held back, may hold 48 MiB for each set of limits, where they could hold 256. `gateway.buffer_bytes` and `gateway.pages` are new settings ([LI34](../bugs/li34-callers-pass-the-budget.md)).
- A node asks clients to have it remember no HTTP/2 headers, so every call carries all of its own. One that ignores this is still served (SE26, SE28).
- No answer to `HEAD` has a body over HTTP/2 (SE30).
- At most eight calls of an HTTP/2 connection wait to be begun. Further ones begin in the connection's own task (SE36).
- A colleague's message may have 96 MiB, so a block with a longer segment is proved whole, and `disk.answer_bytes` has no effect above 8 MiB. A verifier takes a member's proofs of over 32 MiB one at a time (SE25).
- A verifier reads a proof of over 96 MiB only once a second member of its committee has announced one of at least half that length, so the first such block is proved twice (SE25). It waits while only one prover reaches the verifiers (LI39).
- A block whose segments have over 48 MiB together is proved whole ([SE38](../bugs/se38-a-gatherer-vouches-for-a-liar.md)).
- A drained member is given a block whose proof has 95 MiB or more, once every prover has failed with it ([LI38](../bugs/li38-a-long-proof-with-one-prover.md)).
- One large charge cannot take a token past its share of pages or buffers ([SE39](../bugs/se39-one-lease-takes-all-buffers.md)).
- `kedge pay --stdin` asks a shard that has been silent for 2 s about at most 64 payees at once ([LI35](../bugs/li35-asking-a-dead-shard.md), LI37).
- Calls that need no token are limited in number and in size (SE1, SE16).
- Revocations no longer count among a ledger's 8,192 amendments, and have a limit of 131,072 (SE14).
- `disk.rollback_wait_ms` is gone. A committee of which three or more members have restarted together now [waits without limit](../../docs/internals/rejoining.md#five-old-disks): a shard
  for the main shard, and the main shard for every shard. A main shard that waits lets no shard start, and sends the new message `NewestAnchor::Provisional` instead (CO30).
  One that has just been bootstrapped sends `NewestAnchor::FromNew`, which starts only a shard that is as new (CO31).
  **So after a loss of all power, one shard that stays down stops every other, reads included,** until it is back or the operator runs `kedge last-resort serve main-0`.
- New alarms: a leader has committed nothing for 5 s, for which `kedge status` exits 1; a write to a log has hung for 5 s; a clock is decades behind (CO11, LI8, ED2).
- `links.send_queue_bytes` must be at least its default, 16 MiB (CO9).
- A leader keeps more log in memory while a follower catches up, and `kedge_memory_budget_bytes` counts it. A checkpoint that is being fetched stays on the disk (LI2).
- A member that checks for old disks reads again if its log has not reached the read's index in ten seconds (VA43).
- A fetch of a checkpoint has limits of time and size that grow when they prove too small (LI4, VA15, ST12).
- A member with 64 MiB of unsynced entries takes no more (LI8). The wait for an election grows to 32 timeouts, and not four, or to four syncs if a member's votes are slower than that (CO17).
- A member whose certificate has expired gives up the lead and its proofs (ED4).
- `disk.scrub_seconds`, a week by default, is the time within which a running member finds damage to its archive, log or checkpoint (ST8).
- A member is healthy only once it has read its whole archive since it started, so `kedge wait` takes longer on an old ledger (ST1).
- A node that cannot read its log, its newest checkpoint or a note as it starts exits, and erases nothing. A dead sector there needs the operator (ST7).
- A new alarm says that a running member cannot read its log back. It is not healthy meanwhile (ST18).
- A follower that reaches only its leader asks it how far three archives are synced, with two new messages (ST17).
- A new alarm says that no member has some records. Questions that need them are refused as no longer kept, and all others are answered (ST11).
- A height that needs a record which every main member has lost is refused as `PRUNED`, and not as `history_incomplete` (ST73).
- A client that has had no roster, and gets none from the main shard or one other node, asks every node in its cluster file (ED28).
- A question about the past that has waited 5 s for its first turn at the disk is refused as overloaded (SI6).
- `limits.staged_accounts` is doubled for a bucket that has already left its source and does not fit (VA1).
- No member stages more than 33,554,432 accounts, counted in pages of 128. A move of more than 33,030,144 is refused as too large (VA12).
- No member closes a block while 256 lack their anchors, so `limits.unanchored_blocks` has no effect above that (VA5).
- `kedge move` and `kedge rebalance` say why a bucket stays where it is (VA28).
- A member that is short of disk stays so for 10 s more, unless one and a half times its reserve is free. A checkpoint that is being written counts as free, up to half of the reserve (ST15).
- **`disk.retention_blocks` now prunes a main member's archive too,** to that many main blocks for each shard. It was ignored there. Older heights are refused as `PRUNED` (ST14).
- A move to a shard that is short of disk is refused as overloaded (VA18).
- A committee with three empty disks waits, with an alarm (CO14). A member raises an alarm when its leader's log lacks committed entries, and a halted member
  overwrites no colleague's log (CO2). The counter `forced_exits` takes the place of `vouches`. A machine takes itself for replaced only when two colleagues say so (VA6).
