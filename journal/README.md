# The journal

The journal says how Kedge came to be as it is. Entries describe the code of their time, and [the documentation](../docs/README.md) describes today's. In an entry, "the design" and "the plan" mean what was intended before the work began.

- `decisions/` has a file for each key design decision: the problem, every option that was tried with its numbers, why one was chosen, and the wrong guesses. When you add one, list it below.
- [`bugs/`](bugs/README.md) has a file for each bug, and a table of how each ended.
- [`runs/`](runs/README.md) has the reports and raw records of past benchmarks and fault tests.

## Money and payments

- 002 [Signature rules](decisions/002-signature-rules.md)
- 035 [Whose payment is it?](decisions/035-whose-payment-is-it.md)
- 070 [Keys are in the history, and members screen them](decisions/070-idempotency-keys.md)
- 071 [All of money's formats at once, and what a plain account pays for them](decisions/071-terms-and-plain-accounts.md)
- 083 [One reader, and where an amount ends](decisions/083-one-reader-and-whole-amounts.md)
- 084 [References that a spreadsheet has saved again](decisions/084-references-that-were-saved-again.md)
- 085 [A resend with no salt cannot tell](decisions/085-a-resend-with-no-salt.md)
- 088 [The teller's loop is pure, and asks about thousands of payments at once](decisions/088-the-tellers-loop.md)
- 089 [The teller's API, tokens and folder](decisions/089-the-tellers-api.md)
- 090 [What tellers carry](decisions/090-what-tellers-carry.md)
- 091 [Busy payers give way at a full shard](decisions/091-busy-payers-give-way.md)
- 098 [Answers that scripts act on](decisions/098-answers-that-scripts-act-on.md)
- 161 [Names and holds are derived from the accounts, and leaders deal the slots](decisions/161-names-holds-and-slots.md)
- 163 [A reader says that it knows currencies, or is refused them](decisions/163-readers-of-one-currency.md)
- 166 [What a teller's key can do, and how money gets in without an issuer's](decisions/166-authority.md)
- 167 [An import is made safe by ownership, and not by keys](decisions/167-import.md)
- 171 [Calls of several steps are `async fn`s that the pure loop polls](decisions/171-procedures-in-the-tellers-loop.md)
- 172 [Each request brings its own money to a till](decisions/172-tills.md)
- 173 [What a teller does about members that are far, cut off or down](decisions/173-a-tellers-reach.md)
- 176 [One stream of events](decisions/176-one-stream-of-events.md)
- 222 [Five races that came with closing, rekeying and currencies](decisions/222-races-with-closing-and-rekeying.md)
- 229 [A deposed leader does not say who owns an account](decisions/229-a-deposed-leader-and-owners.md)
- 235 [Wrong answers that had been left as notes](decisions/235-five-notes-looked-at-again.md)
- 239 [Money that lies in a till goes back by itself](decisions/239-money-left-in-tills.md)
- 240 [What a refund goes by](decisions/240-what-a-refund-goes-by.md)
- 280 [Transfers' ids after a rebuild](decisions/280-ids-after-a-rebuild.md)
- 281 [Events take two members' word](decisions/281-events-on-two-members-word.md)
- 285 [What a file, or a silent shard, can show](decisions/285-what-a-file-or-a-silence-shows.md)

## Proofs and trees

- 001 [The tree](decisions/001-the-tree.md)
- 003 [The proof stand-in](decisions/003-the-proof-stand-in.md)
- 013 [Where verification runs](decisions/013-where-verification-runs.md)
- 018 [A second of CPU is not a second](decisions/018-slow-provers.md)
- 036 [Accounts with sparse numbers](decisions/036-sparse-numbers.md)
- 041 [Proving a block in segments](decisions/041-segments.md)
- 048 [Lost provers, slow members and distant zones](decisions/048-lost-provers.md)

## Consensus and recovery

- 004 [The Raft library, and how much of it we use](decisions/004-raft-library.md)
- 006 [Acknowledging log entries, or whole sealed blocks](decisions/006-acknowledging-entries-or-blocks.md)
- 007 [Rejoining, and what it costs](decisions/007-rejoining.md)
- 010 [What goes in a shard's log, and what does not](decisions/010-what-goes-in-the-log.md)
- 033 [What vouches for a checkpoint](decisions/033-what-vouches-for-a-checkpoint.md)
- 034 [When all five disks are empty, or old](decisions/034-five-old-disks.md)
- 042 [Excusing seats](decisions/042-excusing-seats.md)
- 043 [Recovery must not stall payments](decisions/043-recovery.md)
- 045 [Generations](decisions/045-generations.md)
- 046 [Naming machines as switched off](decisions/046-switched-off.md)
- 047 [Committing on any three disks](decisions/047-any-three-disks.md)
- 055 [Which garbled Raft messages break a promise](decisions/055-garbled-raft-messages.md)
- 096 [A second bootstrap keeps the ledger's id](decisions/096-a-second-bootstrap.md)
- 097 [Overwritten entries are saved beside the log](decisions/097-overwritten-entries.md)
- 181 [A shard that has lost every disk is rebuilt, and the ledger goes on](decisions/181-rebuilding-a-committee.md)
- 234 [What a rebuild uses again](decisions/234-what-a-rebuild-uses-again.md)

## Leadership, links and regions

- 029 [Half-broken links](decisions/029-half-broken-links.md)
- 044 [Slow leaders, and where the lead belongs](decisions/044-slow-leaders.md)
- 060 [Splitting the replica](decisions/060-splitting-the-replica.md)
- 061 [One policy for who leads and who proves](decisions/061-one-policy.md)
- 062 [Three regions](decisions/062-regions.md)
- 063 [How soon to excuse a silent seat](decisions/063-the-second-fault.md)
- 064 [Each entry crosses a wide link once](decisions/064-crossing-once.md)
- 201 [Who proves, and what a lost region did to it](decisions/201-who-proves.md)
- 202 [Reads and bytes between regions](decisions/202-reads-and-bytes-between-regions.md)
- 231 [Why the main shard had no leader behind forged links](decisions/231-no-leader-behind-forged-links.md)
- 254 [Bad links between regions, on real processes](decisions/254-wide-links-on-real-processes.md)
- 288 [Heartbeats behind forgeries](decisions/288-heartbeats-behind-forgeries.md)
- 289 [Why bad links move leads](decisions/289-why-bad-links-move-leads.md)

## Shards and channels

- 012 [Pushing receipts, or pulling them](decisions/012-push-or-pull.md)
- 020 [Moving buckets](decisions/020-moving-buckets.md)
- 021 [Admitting nodes to a running ledger](decisions/021-admitting-nodes.md)
- 049 [The cost of a channel](decisions/049-the-cost-of-a-channel.md)

## Storage and history

- 005 [The log and history stores](decisions/005-log-and-history-stores.md)
- 019 [Indexing a block at a time, and what else held `bulk` back](decisions/019-indexing-blocks.md)
- 023 [Backups](decisions/023-backups.md)
- 030 [Retention](decisions/030-retention.md)
- 039 [A disk reserve that holds](decisions/039-disk-reserve.md)
- 051 [A member's memory](decisions/051-memory.md)
- 094 [A backup holds every payment that was acknowledged before it began](decisions/094-what-a-backup-holds.md)
- 103 [One index of sorted runs](decisions/103-one-index-of-sorted-runs.md)
- 104 [Only the operator's signature ends the keeping of history](decisions/104-signed-retention.md)
- 105 [What a time means in a statement](decisions/105-periods.md)
- 113 [A checkpoint adds one layer, and no base is ever rewritten at once](decisions/113-layered-checkpoints.md)
- 114 [Accounts stay in shared pages, now packed, and hashing stays far from its floor](decisions/114-packed-pages.md)
- 115 [Whole-ledger commands hold a bucket at a time](decisions/115-a-bucket-at-a-time.md)
- 180 [History goes to an object store, and no payment waits for it](decisions/180-history-in-an-object-store.md)
- 225 [A restored ledger deals its accounts from a fresh range](decisions/225-numbers-after-a-restore.md)
- 250 [A large shard, measured for an hour](decisions/250-a-large-shard-for-an-hour.md)
- 284 [A longer key window takes its keys back from the store](decisions/284-a-longer-key-window.md)

## Upgrades

- 080 [Ledgers that the release wrote are committed, and CI opens them](decisions/080-frozen-ledgers.md)
- 081 [The upgrade from 9ce1192c is one write, after a trial start](decisions/081-upgrading-in-place.md)
- 082 [Later upgrades roll, by levels](decisions/082-levels.md)
- 188 [Rolling between two real builds](decisions/188-a-real-roll.md)

## Clients, security and overload

- 011 [Backpressure: what the limits did when they were first reached](decisions/011-backpressure.md)
- 014 [Storms](decisions/014-storms.md)
- 022 [HTTP, metrics and the console](decisions/022-http-and-console.md)
- 024 [Revoking tokens](decisions/024-revoking-tokens.md)
- 025 [The Python client](decisions/025-the-python-client.md)
- 037 [Requests that are signed and hostile](decisions/037-hostile-requests.md)
- 038 [Readers cannot stop payments, and reads of the past take turns](decisions/038-readers-cannot-stop-payments.md)
- 050 [Storms and fairness](decisions/050-storms-and-fairness.md)
- 093 [No command publishes a secret, or overwrites a file by mistake](decisions/093-secrets-and-files.md)
- 095 [Real money, the treasury's key, and what `init` fixes for good](decisions/095-real-money-and-the-treasurys-key.md)
- 187 [A new machine gets a new key, and only the ledger makes generations](decisions/187-new-keys.md)
- 230 [A refusal is an answer too](decisions/230-a-refusal-is-an-answer.md)

## Speed

- 015 [The baseline](decisions/015-baseline.md)
- 017 [The first bottleneck: threads that wake](decisions/017-threads-that-wake.md)
- 026 [From four shards to sixty-four](decisions/026-from-four-shards-to-sixty-four.md)
- 031 [Sharing one machine](decisions/031-sharing-one-machine.md)
- 032 [Packets and laggards](decisions/032-packets-and-laggards.md)
- 052 [A cheaper generator](decisions/052-a-cheaper-generator.md)
- 053 [The CPU that a payment costs](decisions/053-cpu-a-payment.md)
- 054 [Fewer wake-ups in a round of the log](decisions/054-fewer-wake-ups.md)
- 120 [Where a payment's time goes, and what to take next](decisions/120-where-the-time-is-now.md)
- 121 [Keeping empty pages for four seconds](decisions/121-keeping-pages.md)
- 122 [Signatures without IFMA](decisions/122-signatures-without-ifma.md)
- 123 [Cheaper segments, verifiers and statement rows](decisions/123-segments-verifiers-and-rows.md)
- 124 [Balance reads share their questions](decisions/124-shared-balance-reads.md)
- 191 [Executing and hashing: overlapping the cache misses](decisions/191-overlapping-cache-misses.md)
- 192 [Shorter rows, made faster](decisions/192-shorter-rows.md)
- 193 [What a payment costs now, and what is left](decisions/193-what-is-left.md)
- 206 [Rehearsing the full-size run](decisions/206-rehearsing-the-full-size.md)
- 217 [Places for reads](decisions/217-places-for-reads.md)
- 244 [Single calls with their reads](decisions/244-single-calls-with-reads.md)
- 245 [What the object store costs, and where `peak` goes with IFMA](decisions/245-the-store-and-ifma.md)
- 255 [Timing a shard with 500 million keys](decisions/255-a-week-of-keys.md)
- 256 [The last figures on one machine](decisions/256-the-last-figures-on-one-machine.md)
- 273 [Calls to payees' shards](decisions/273-calls-to-payees-shards.md)
- 274 [The full-size run](decisions/274-the-full-size-run.md)
- 292 [Single calls had not regressed](decisions/292-single-calls-did-not-regress.md)
- 293 [Why payments collapsed under reads, and why keyed reads are late](decisions/293-why-reads-were-late.md)
- 294 [A starved teller](decisions/294-a-starved-teller.md)
- 295 [One commit on one machine](decisions/295-one-commit-on-one-machine.md)

## Testing and tools

- 008 [What the simulator found](decisions/008-what-the-simulator-found.md)
- 009 [What the fault runner found](decisions/009-what-the-fault-runner-found.md)
- 016 [Planted bugs](decisions/016-planted-bugs.md)
- 027 [An independent check](decisions/027-an-independent-check.md)
- 028 [A second reading](decisions/028-a-second-reading.md)
- 040 [Tests that were loosened, and records that were lost](decisions/040-the-record.md)
- 056 [CI side by side](decisions/056-ci-side-by-side.md)
- 145 [The clients of the teller](decisions/145-clients-of-the-teller.md)
- 146 [Payout files go in batches, under the payer's own nonce](decisions/146-payout-files-in-batches.md)
- 150 [The docs are a manual, and the reference is generated](decisions/150-docs-as-a-manual.md)
- 151 [The fault tests that changed since 9ce1192c](decisions/151-changed-fault-tests.md)
- 152 [The siblings of the fixes for money and keys](decisions/152-siblings-of-the-fixes.md)
- 155 [Checking keys, and the bugs that the checks catch](decisions/155-checking-keys.md)
- 156 [The checkers restate the rules once](decisions/156-one-model.md)
- 160 [One static binary, and a package that touches no service](decisions/160-packaging.md)
- 162 [The model is given what was signed](decisions/162-checking-every-step.md)
- 200 [Tests that passed only with their dice](decisions/200-tests-that-hung-on-their-dice.md)
- 210 [Holds, refunds and events in the clients, the example and the console](decisions/210-money-in-the-clients.md)
- 211 [The workload `marketplace`](decisions/211-the-marketplace-workload.md)
- 214 [Check the new kinds of deal from outside](decisions/214-checking-the-market.md)
- 221 [Are the changed tests as strict as before?](decisions/221-review-of-changed-tests.md)
- 232 [Other failures by chance](decisions/232-other-failures-by-chance.md)
- 233 [Starved merges, and a starved seed](decisions/233-starved-merges-and-starved-seeds.md)
- 257 [Check regions, the store and rebuilds from outside](decisions/257-regions-the-store-and-rebuilds-from-outside.md)
- 261 [What fresh seeds and the last planted bugs showed](decisions/261-the-last-sweeps.md)
- 262 [Two seeds of the final sweep](decisions/262-two-seeds-of-the-final-sweep.md)
- 264 [Using Kedge from the docs alone](decisions/264-from-the-docs-alone.md)
- 266 [A review of tills, rebuilds and changed tests](decisions/266-review-of-tills-and-changed-tests.md)
- 276 [The seeds that were left](decisions/276-the-seeds-that-were-left.md)
- 297 [Every promise on one commit](decisions/297-every-promise-on-one-commit.md)
- 301 [A review of ids, events, keys, files and changed tests](decisions/301-review-of-ids-events-keys-and-files.md)
- 302 [Five jobs from the docs alone](decisions/302-from-the-docs-alone.md)

## Where keys, history and recovery meet

- 310 [Tellers refuse the keys from before a restore](decisions/310-keys-outlast-a-restore.md)
- 311 [A last backup saves what is left of each shard](decisions/311-partial-backups.md)
- 312 [A restore reads what has survived of the old ledger](decisions/312-a-restore-reads-what-survives.md)
- 313 [Keys from the index, and keys that nothing lists](decisions/313-keys-that-nothing-lists.md)
- 320 [Asking the store](decisions/320-asking-the-store.md)
- 321 [Deposits](decisions/321-deposits.md)
- 322 [Parity in the object store](decisions/322-parity.md)
- 330 [One fact for every loss of blocks](decisions/330-one-fact-for-every-loss.md)
- 331 [Opening by number waits for finality](decisions/331-openings-by-number.md)
- 340 [A committee's time and key window](decisions/340-a-committees-time.md)
- 341 [A teller asks one more member than it needs](decisions/341-one-more-member.md)
- 342 [A request notes its names and hidden terms in a second key](decisions/342-fingerprints.md)
- 350 [A till is no party to a request](decisions/350-a-till-is-no-party.md)
- 351 [A closed account takes an exchange's receipt](decisions/351-binding-receipts.md)
- 352 [A leader keeps custodians apart](decisions/352-whose-account-it-is.md)
- 353 [Three members of the source say how large a bucket is](decisions/353-who-says-how-large-a-bucket-is.md)
- 360 [Files that fail safe](decisions/360-files-that-fail-safe.md)
- 361 [Tills for names that a spreadsheet can change](decisions/361-tills-for-frail-names.md)
- 370 [The simulator counts a seat that has yet to join as damaged](decisions/370-empty-seats-count-as-damaged.md)
- 371 [A shard with no leader testifies](decisions/371-testimony.md)
- 380 [Sweeps at level 4](decisions/380-sweeps-at-level-4.md)
- 381 [Checks that had been loosened](decisions/381-loosened-checks.md)
- 382 [Promises that were weakened, or that contradict each other](decisions/382-weakened-promises.md)
- 383 [A second reading of changed tests](decisions/383-a-second-reading-of-changed-tests.md)
- 384 [The checks that were left](decisions/384-the-checks-that-were-left.md)
- 385 [Live steps that failed by chance](decisions/385-live-steps-that-failed-by-chance.md)
- 390 [What the fixes cost](decisions/390-what-the-fixes-cost.md)

## One level, and the last wrong answers

- 400 [The level and the policy are in the genesis](decisions/400-the-level-is-in-the-genesis.md)
- 401 [Half the release build, and a shorter CI](decisions/401-half-the-build.md)
- 402 [What level 5 costs the main job](decisions/402-what-this-round-cost.md)
- 410 [No ledger runs below level 4](decisions/410-no-ledger-below-level-4.md)
- 420 [One level in the simulator, and one check in admission](decisions/420-one-level-everywhere.md)
- 421 [Dice for each part of the simulator](decisions/421-dice-for-each-part.md)
- 430 [The policy decides the store and the key window](decisions/430-the-policy-decides.md)
- 431 [Main members witness each stored block](decisions/431-main-members-witness-each-block.md)
- 432 [Deposits are compared, scrubbed and split](decisions/432-deposits-are-compared-scrubbed-and-split.md)
- 440 [A seat is vacated before its machine is replaced](decisions/440-vacating-a-seat.md)
- 441 [A backup is never short in silence](decisions/441-a-backup-is-never-short-in-silence.md)
- 442 [A loss names the buckets that a silent shard had handed over](decisions/442-the-buckets-of-a-silent-shard.md)
- 443 [Two acts that pay twice after a restore](decisions/443-two-acts-that-pay-twice.md)
- 450 [A write's HTTP status says where its money is](decisions/450-a-status-says-where-the-money-is.md)
- 451 [Keys that a proxy cannot change](decisions/451-keys-that-proxies-cannot-change.md)
- 452 [A key's row has its call's kind and a 128-bit hash](decisions/452-a-keys-row.md)
- 460 [A closing is reported as final only once exchanges' legs are in](decisions/460-a-closing-waits-for-exchanges.md)
- 461 [The tills of a bucket show who lent, and which figures have a loan in them](decisions/461-lenders-and-funds-from-tills.md)
- 462 [Answers say what history cannot show, and a leg has one id](decisions/462-say-what-history-cannot-show.md)
- 470 [Now is a cursor](decisions/470-now-is-a-cursor.md)
- 471 [A shard's time never goes back](decisions/471-a-shards-time-never-goes-back.md)
- 472 [A cursor names its selection](decisions/472-a-cursor-names-its-selection.md)
- 473 [Nodes' tokens expire](decisions/473-tokens-that-expire.md)
- 480 [A salt that is saved with its transfer](decisions/480-a-salt-that-is-saved.md)
- 481 [Runs, instead of guesses at spreadsheets](decisions/481-runs-instead-of-guesses.md)
- 482 [Exit 0 means credited, for trial accounts too](decisions/482-exit-0-means-credited.md)
- 483 [A key's text says which kind it is](decisions/483-marked-keys.md)
- 490 [Trying to break the answers](decisions/490-trying-to-break-the-answers.md)
- 491 [A repayment names its share of the loan](decisions/491-a-repayment-names-its-share.md)
- 495 [A second try at the store, recovery and the upgrade](decisions/495-a-second-try-at-recovery.md)
- 500 [One of several custodians controls only what it owns](decisions/500-a-custodian-controls-what-it-owns.md)
- 501 [Keeping custodians' reads apart](decisions/501-keeping-reads-apart.md)
- 502 [A teller withholds other custodians' accounts](decisions/502-a-teller-keeps-to-its-own.md)
- 505 [The promises after level 5](decisions/505-the-promises-after-level-5.md)
- 510 [Rebalancing by load](decisions/510-rebalancing-by-load.md)
- 511 [Credentials from the environment](decisions/511-credentials-from-the-environment.md)
- 515 [A fence of heights stops late exchanges](decisions/515-a-fence-for-exchanges.md)
- 520 [A second reading of the fence and of changed fault tests](decisions/520-a-second-reading.md)
- 530 [A cheaper keyed generator](decisions/530-a-cheaper-keyed-generator.md)
- 531 [Callers and a slow teller](decisions/531-a-spare-teller-for-late-calls.md)
- 532 [Status checks from ranges of credits](decisions/532-ranges-of-credits.md)
- 540 [One link to each member, and one frame a tick](decisions/540-one-link-and-one-frame.md)
- 541 [A teller's budget of frames](decisions/541-a-tellers-budget-of-frames.md)
- 542 [What a resend costs, and a week's key filters](decisions/542-resends-and-key-filters.md)
- 550 [Reads keep the log's pace, and the log slows down](decisions/550-reads-keep-the-logs-pace.md)
- 551 [The core drives its own links, and what is left](decisions/551-the-core-drives-its-links.md)
- 552 [Main blocks on their way together, and a trial that ran too hard](decisions/552-main-blocks-and-trials.md)
- 560 [A teller's thread owns its connections](decisions/560-a-thread-owns-its-connections.md)
- 561 [An overloaded teller sheds connections](decisions/561-shedding-connections.md)
- 570 [Deal by expected finish, and copy what is late](decisions/570-deal-by-expected-finish.md)
- 571 [Streamed proofs](decisions/571-streamed-proofs.md)
- 580 [Entries in one bucket, sub-accounts, and holds that change](decisions/580-entries-in-one-bucket.md)
- 590 [A restarted main shard waits for half of the shards](decisions/590-half-of-the-shards.md)
- 591 [Spares take the seats of dead machines](decisions/591-spares.md)
- 600 [A check that polls statuses, and a model of entries](decisions/600-polling-statuses.md)
- 610 [Where the time goes at full size](decisions/610-where-the-time-goes.md)
- 611 [What the links and rounds gained](decisions/611-what-the-links-and-rounds-gained.md)
- 612 [A refund that did not fit was not counted](decisions/612-a-refund-that-did-not-fit.md)
- 620 [The way through a teller of 64 shards](decisions/620-the-way-through-a-teller.md)
- 621 [The teller's loop, small ledgers, and calls by name](decisions/621-the-tellers-loop-and-names.md)
- 630 [A member's wake-ups](decisions/630-a-members-wake-ups.md)
- 631 [What a read waits for](decisions/631-what-a-read-waits-for.md)
- 640 [Send a proof's bytes during its burn](decisions/640-preloading-proofs.md)
- 641 [Hedge the store with a deposit](decisions/641-hedging-the-store.md)
- 642 [The first block, late bundles, and failing regions](decisions/642-first-blocks-bundles-and-regions.md)
- 650 [What a payment in a batch costs, and why 1.7 times was missed](decisions/650-a-batch-stays-in-its-bytes.md)
- 651 [A leader admits only what it can finalise](decisions/651-a-window-of-unfinal-orders.md)
- 660 [A refund rests only on final arrivals](decisions/660-a-refund-rests-on-final-arrivals.md)
- 661 [An archived block has an annex](decisions/661-a-block-has-an-annex.md)
- 662 [Small questions about history travel together](decisions/662-probes.md)
- 663 [The clients spend less on HTTP](decisions/663-faster-clients.md)
- 664 [A payout file with many payers](decisions/664-payout-files-with-many-payers.md)
- 665 [What the newer calls cost](decisions/665-what-the-newer-calls-cost.md)
- 670 [Entries that travel, and a ceiling](decisions/670-entries-that-travel.md)
- 671 [Debts](decisions/671-debts.md)
- 680 [Entries that travel, through a teller](decisions/680-travelling-through-a-teller.md)
- 681 [Debts through a teller](decisions/681-debts-through-a-teller.md)
- 690 [A check of entries that travel, and what it found](decisions/690-checking-entries-that-travel.md)
- 720 [A restored key has its entry's decision](decisions/720-a-restored-key-has-its-decision.md)
- 721 [A restore keeps an entry exactly if it has its decision](decisions/721-an-entry-goes-by-its-decision.md)
- 722 [A loss guesses no bucket](decisions/722-a-loss-guesses-no-bucket.md)
- 723 [A restore executes a log only if it can add a block](decisions/723-a-restores-memory.md)
- 724 [A file that stays on the disk is filled whole](decisions/724-a-file-that-stays-is-filled.md)
- 700 [The full size under faults](decisions/700-the-full-size-under-faults.md)
- 701 [The main job on a quiet machine](decisions/701-the-main-job-on-a-quiet-machine.md)
- 770 [The figures of this version](decisions/770-the-figures-of-this-version.md)
- 780 [Every promise once more](decisions/780-every-promise-once-more.md)
- 790 [The worst shard at full size](decisions/790-the-worst-shard-at-full-size.md)
- 791 [How the goals stand](decisions/791-how-the-goals-stand.md)
- 710 [A carried leg says so](decisions/710-a-carried-leg-says-so.md)
- 711 [Four gaps in the checks of entries](decisions/711-gaps-in-the-checks-of-entries.md)
- 730 [Clients show a pass, and keep their token](decisions/730-passes.md)
- 731 [A teller withholds other custodians' customers that sign for themselves](decisions/731-customers-that-sign-for-themselves.md)
- 740 [What fresh seeds and the old bugs' scripts showed](decisions/740-fresh-seeds-and-old-scripts.md)
- 750 [Test programs side by side](decisions/750-test-programs-side-by-side.md)
- 751 [Tests that raced with their ledgers](decisions/751-tests-that-raced.md)
- 760 [Following the manual](decisions/760-following-the-manual.md)

## Level 6, and the causes of the bugs of 4a168be5

- 800 [What came after 4a168be5 takes level 6](decisions/800-level-6.md)
- 805 [Silence is no answer](decisions/805-silence.md)
- 806 [A link carries nothing twice, and a deadline runs from the last byte](decisions/806-links-carry-nothing-twice.md)
- 810 [An arrival's end is kept back unless it is sure](decisions/810-an-end-is-kept-back-unless-it-is-sure.md)
- 811 [A call of several steps begins again after a loss](decisions/811-a-call-begins-again-after-a-loss.md)
- 812 [The simulator rebuilds a shard just after an answer](decisions/812-rebuilds-just-after-an-answer.md)
- 813 [Old members hear of a rebuild through the store, and have no lease](decisions/813-no-lease-for-a-shard.md)
- 815 [One account of each leg](decisions/815-one-account-of-each-leg.md)
- 816 [Notices of a payee's keys](decisions/816-notices-of-a-payees-keys.md)
- 820 [Payout files with no classifier](decisions/820-payout-files-with-no-classifier.md)
- 825 [An entry is named by its origin](decisions/825-an-entry-is-named-by-its-origin.md)
- 826 [A closing ends the overdraft](decisions/826-a-closing-ends-the-overdraft.md)
- 830 [A restored key has an effect, and the caller reads only that](decisions/830-a-restored-key-has-an-effect.md)
- 835 [CI's steps take turns from one budget of cores](decisions/835-one-budget-of-cores.md)
- 836 [How the bugs of 4a168be5 stand after the first landing](decisions/836-how-the-bugs-of-4a168be5-stand.md)
- 840 [A notice is renewed](decisions/840-a-notice-is-renewed.md)
- 841 [A batch of payouts ends with its label](decisions/841-a-batch-ends-with-its-label.md)
- 842 [Wrong answers that stay open, and why](decisions/842-wrong-answers-that-stay-open.md)
- 845 [A restore says only what it knows of a key](decisions/845-a-restore-says-only-what-it-knows.md)
- 846 [Of all the ledgers with one backup's money, one runs](decisions/846-one-of-a-family-runs.md)
- 847 [A seeded test follows the manual through a restore](decisions/847-a-seeded-test-of-restores.md)
- 848 [What is left after a disaster, and why](decisions/848-what-is-left-after-a-disaster.md)
- 849 [A lease for a shard was tried, and not kept](decisions/849-a-lease-was-tried.md)
- 850 [A lead leaves a machine that loses time](decisions/850-a-lead-leaves-a-machine-that-loses-time.md)
- 851 [Provers that lose time in spells](decisions/851-provers-that-lose-time-in-spells.md)
- 852 [What a transfer of the lead costs](decisions/852-what-a-transfer-costs.md)
- 855 [Tellers keep the beat of a shard's log](decisions/855-tellers-keep-the-beat.md)
- 856 [The figures after the beat](decisions/856-the-figures-after-the-beat.md)
- 860 [The latest credits under faults were lost in the caller's connections](decisions/860-the-latest-credits-under-faults.md)
- 861 [Leaving a lossy region in one move](decisions/861-leaving-a-lossy-region.md)
- 862 [A surge costs those who make it](decisions/862-a-surge.md)
- 865 [The limits at full size](decisions/865-the-limits-at-full-size.md)
- 866 [The worst shard after the changes](decisions/866-the-worst-shard-after-the-changes.md)
