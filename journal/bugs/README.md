# Every bug that was known at 38db579, or has been found since

A row is one file of this journal, and ids that share a row share a cause. The gaps in the numbering are ids that were merged or not used. TO4 was a fault in the first fix of RE3, which was taken out.
Those that are not fixed come first. Each of them is in the [known issues](../../docs/reference/known-issues.md) or [the limits of the design](../../docs/reference/design-limits.md), and [most have a test](../../testing/open_bugs/README.md) that is expected to fail.

| End state | Means | Rows |
|---|---|--:|
| not reached | No fix was built. The file may say what one would take. | 5 |
| tried and failed | A fix was built and taken out. | 4 |
| impossible | The file argues that no fix exists which keeps the other promises. That is an argument, and no proof. | 5 |
| narrowed | Some cases are fixed. The row says which of the three above holds for the rest. | 25 |
| fixed | The file says what the fix cost, and which tests defend it. | 372 |

| Bug | What went wrong | End state |
|---|---|---|
| [LI39](li39-a-long-proof-that-one-member-can-send.md) | A long proof waits while only one prover reaches the verifiers | not reached |
| [LI85](li85-only-short-members-reach-the-third-with-room.md) | Payments stop if no member with room reaches two others with room | not reached |
| [LI91](li91-a-resend-is-searched-after-its-caller-has-gone.md) | A resend is searched to its end after its caller has timed out | not reached |
| [LI96](li96-lookups-crowd-the-present-home.md) | Lookups that need a stopped shard crowd out reads about the payer's present home | not reached |
| [PR12](pr12-credits-behind-starved-provers.md) | No limit bounds a credit's delay while all provers are short of CPU | not reached |
| [LI10](li10-strict-targets-and-storms.md) | `follower-death` misses its targets of time | tried and failed |
| [LI30](li30-a-false-audition.md) | A member that lies about its auditions wins turns | tried and failed |
| [LI36](li36-a-disk-that-takes-more-than-it-reports.md) | A checkpoint is put off on a disk that takes more than it reports | tried and failed |
| [PR43](pr43-large-batches-got-fewer-orders.md) | In overload, a token that sends large batches gets fewer orders | tried and failed |
| [CO7](co7-the-price-of-excuses.md) | Four running members with sound disks can stay stopped | impossible |
| [CO15](co15-a-snapshot-of-memory.md) | A machine that goes back to a snapshot of its memory can lose a payment | impossible |
| [CO20](co20-a-named-seat-beside-two-old-disks.md) | A named seat beside two old disks can lose a payment | impossible |
| [CO21](co21-clones.md) | A cloned machine can lose a payment | impossible |
| [CO26](co26-five-old-disks-before-any-anchor.md) | Five equally old disks lose a payment that was not yet final | impossible |
| [CL51](cl51-a-liar-among-busy-members.md) | One member could raise the limit of a download while the others were busy | narrowed; the rest was not reached |
| [CL117](cl117-a-large-batch-after-a-move.md) | After a bucket's move, Python could never settle a large batch | narrowed; the rest was not reached |
| [ED28](ed28-few-listed-nodes-are-left.md) | A cluster file of which few nodes were left failed half the time | narrowed; the rest was not reached |
| [LI12](li12-expired-nodes-accept-each-other.md) | A node whose certificate has expired accepts other expired certificates | narrowed; the rest was not reached |
| [LI69](li69-detours-wait-in-line.md) | Calls that need a stopped shard keep others from going round it | narrowed; the rest was not reached |
| [LI75](li75-pruned-stays-beside-a-stopped-shard.md) | With a retention, a stopped shard blocks statements of accounts that it never held | narrowed; the rest was not reached |
| [LI76](li76-pruned-stays-beside-a-stopped-main-shard.md) | With a retention, a stopped main shard blocks reads of accounts that have moved | narrowed; the rest was not reached |
| [PR16](pr16-a-warning-that-is-not-heard.md) | A move to full disks is not refused if the source does not hear the warning | narrowed; the rest was not reached |
| [RE34](re34-an-unknown-end-took-the-funds.md) | After a restore, a payment of unknown end displaced payments that had been final | narrowed; the rest was not reached |
| [SE25](se25-one-frame-passes-the-budget.md) | One frame from a peer can be larger than a member's whole budget | narrowed; the rest was not reached |
| [SE44](se44-an-authority-too-long-to-read.md) | After twenty to thirty nodes were replaced, no command could read `authority.pem` | narrowed; the rest was not reached |
| [ST26](st26-a-short-hole-filled-falsely.md) | A liar can spoil a main member's oldest cuts | narrowed; the rest was not reached |
| [ST67](st67-true-disks-copied-over-old-folders.md) | A halted committee stays halted if its true disks are copied over its old folders | narrowed; the rest was not reached |
| [VA25](va25-a-leaders-bounds-are-large.md) | A lying leader can make its colleagues hold more than their settings allow | narrowed; the rest was not reached |
| [ED2](ed2-one-wrong-clock.md) | One wrong clock kept a whole committee down | narrowed; the rest was tried and failed |
| [LI34](li34-callers-pass-the-budget.md) | Callers with tokens take a member past its memory budget | narrowed; the rest was tried and failed |
| [SE19](se19-certificates-cannot-be-revoked.md) | A node's certificate cannot be revoked | narrowed; the rest is impossible |
| [VA3, CO23](va3-co23-a-false-seating.md) | One false seating ended a committee | VA3 is fixed. CO23 is narrowed; the rest was tried and failed |
| [CL16, ED6](cl16-bootstrap-from-a-backup.md) | A copy of the operator's folder started a used committee again | narrowed; the rest is impossible while `init` fixes the id |
| [CO22, CO24](co22-co24-the-last-true-copy.md) | Past the limit, a true copy can be overwritten when it returns | CO24 is fixed. CO22 is narrowed; the rest is impossible |
| [CO43](co43-a-false-commit-outlasts-the-liar.md) | A false commit or lineage outlasts the liar | narrowed; the rest is impossible |
| [CO53](co53-a-main-block-that-no-shard-has-logged.md) | A client can read a main block that no shard has logged | narrowed; the rest is impossible |
| [SE18](se18-revoked-token-at-a-lone-node.md) | A node that is cut off takes a revoked token | narrowed; the rest is impossible |
| [ST6](st6-false-log-entry.md) | A false log entry was answered from | narrowed; the rest is impossible |
| [VA30](va30-a-disk-that-has-just-filled.md) | A bucket that is sent to a shard whose disks have just filled is frozen | narrowed; the rest is impossible |
| [CL1](cl1-refused-resend.md) | A refused resend said that the payment would never be made | fixed |
| [CL2](cl2-cancel-too-late.md) | `kedge cancel` ended alike for "paid" and for "nothing is known" | fixed |
| [CL3](cl3-lost-salt.md) | The salt and the nonce died with the process | fixed |
| [CL4](cl4-dropped-lines.md) | `pay --stdin` dropped lines in silence | fixed |
| [CL5](cl5-empty-fields.md) | `pay --stdin` skipped empty fields, and paid the wrong account or amount | fixed |
| [CL6](cl6-stray-quote.md) | A stray quote hid the rest of a file of payouts | fixed |
| [CL7](cl7-exit-codes.md) | Exit 5 for what was credited or declined, and exit 1 for what was paid | fixed |
| [CL8](cl8-wait-for-main-members.md) | `kedge wait` called a main member ready too early | fixed |
| [CL9](cl9-half-an-admission.md) | An `admit` that stopped half way blocked every backup | fixed |
| [CL10](cl10-commands-at-once.md) | Commands that ran at once lost keys, or made twins | fixed |
| [CL11](cl11-python-wallet-wedges.md) | The Python wallet refused every payment from some point on | fixed |
| [CL12](cl12-parted-batch.md) | A batch over two shards stayed unknown for ever | fixed |
| [CL13](cl13-stale-nonce.md) | A new payment was reported as "not kept" | fixed |
| [CL14](cl14-feed-without-main.md) | The feed of an added shard could not be saved once the main shard was lost | fixed |
| [CL15](cl15-relocating-a-running-node.md) | `kedge relocate` moved a running node | fixed |
| [CL17](cl17-rebalance-false-failure.md) | `kedge rebalance` reported a false failure | fixed |
| [CL18](cl18-gap-below-unknown.md) | The Rust wallet could not settle a payment behind a refused one | fixed |
| [CL19](cl19-bench-silence.md) | `kedge bench` hid the worst silence | fixed |
| [CL20](cl20-shop.md) | The example shop charged twice, charged what it could not ship, and charged after a cancellation | fixed |
| [CL21](cl21-false-export.md) | One member could falsify an export, and fail an audit | fixed |
| [CL22](cl22-evidence-of-another-payment.md) | `kedge evidence payment` accepted another payment's evidence | fixed |
| [CL23](cl23-old-height-as-newest.md) | One main member could pass an old height off as the newest | fixed |
| [CL24](cl24-dead-token.md) | `kedge token --id` issued a token that was revoked already | fixed |
| [CL25](cl25-final-then-returned.md) | `--wait final` exited 0 for a payment that was then returned | fixed |
| [CL26](cl26-a-last-line-cut-short.md) | A last line that was cut short was paid as it stood | fixed |
| [CL27](cl27-one-member-denies.md) | One member could deny a final payment to a caller who asked for evidence | fixed |
| [CL28](cl28-final-and-then-returned.md) | `--wait final` exited 0 for a payment that a silent shard would return | fixed |
| [CL29](cl29-resends-with-and-without-the-salt.md) | A resend with the salt took an earlier resend without it for another's payment | fixed |
| [CL30](cl30-a-copy-of-the-shops-key.md) | The example shop charged again from a copy of its key | fixed |
| [CL31](cl31-one-member-puts-off-a-read.md) | One member could put off a checked read until it timed out | fixed |
| [CL32](cl32-a-lone-refusal-is-lost.md) | A checked read lost the refusal of the only member that answered | fixed |
| [CL33](cl33-a-resend-with-other-terms.md) | A resend that left the reference out called its own payment unpaid | fixed |
| [CL34](cl34-a-cancellation-that-had-been-made.md) | A second `kedge cancel` said that "it had already been made" | fixed |
| [CL35](cl35-the-shops-books-after-a-restore.md) | After a restore, the shop's books charged an order again | fixed |
| [CL36](cl36-a-resend-after-a-restore.md) | A resend from before a restore called a paid payment unpaid | fixed |
| [CL37](cl37-a-salt-that-nobody-heard.md) | A command took another nonce when it could no longer say so | fixed |
| [CL38](cl38-copies-of-the-shop-disagree.md) | The shop called an order unpaid that a copy had charged, or went on to charge | fixed |
| [CL39](cl39-a-bill-with-no-reference.md) | A bill with no reference was taken for paid | fixed |
| [CL40](cl40-a-bare-nonce-after-a-restore.md) | A bare `--nonce` from before a restore paid a second time | fixed |
| [CL41](cl41-a-resend-with-a-lost-nonce.md) | A resend with a nonce that the first run had lost called a paid payment unpaid | fixed |
| [CL42](cl42-a-resend-beside-its-first-run.md) | A resend called a payment unpaid that its first run could still make | fixed |
| [CL43](cl43-too-many-trial-accounts.md) | A cluster file with too many trial accounts gave exit 0 for a payment that came back | fixed |
| [CL44](cl44-reconcile-before-the-anchor.md) | `kedge reconcile` judged a ledger by a height that lacked its last payments | fixed |
| [CL45](cl45-a-download-that-never-ends.md) | One member could hold an audit until it timed out | fixed |
| [CL46](cl46-invented-accounts-in-a-download.md) | One member could fill an auditor's memory with invented accounts | fixed |
| [CL47](cl47-false-finality-outlasts-the-liar.md) | One false status made a client call every later payment final | fixed |
| [CL48](cl48-a-wallet-that-dies.md) | A program that died while its Rust wallet was paying could not find the payment | fixed |
| [CL49](cl49-a-copied-folder-of-links.md) | A copy of the command's folder of links passed for the original | fixed |
| [CL50](cl50-an-emptied-folder-of-links.md) | Emptying the temporary folder freed a stopped run, and stopped a free one | fixed |
| [CL52](cl52-a-saved-batch-beside-its-wallet.md) | A saved batch was called a conflict while its wallet went on to pay | fixed |
| [CL53](cl53-a-resend-with-no-salt-takes-a-twin.md) | A resend with no salt takes another caller's identical payment for its own | fixed |
| [CL54](cl54-an-old-salt-and-a-lookalike.md) | A resend with an earlier version's salt was told to pay anew after a lookalike | fixed |
| [CL55](cl55-a-queue-that-all-left-at-once.md) | Commands that waited for their turns all went on at once, and nearly all failed | fixed |
| [CL56](cl56-another-users-lock.md) | Another user of the machine could hold up every payment of a payer | fixed |
| [CL57](cl57-two-removers-of-one-lock.md) | Commands that removed a stuck lock together removed each other's too | fixed |
| [CL60](cl60-a-closed-client-writes-to-other-files.md) | A Python client that had been closed could write into the program's own files | fixed |
| [CL71](cl71-a-fork-takes-the-wrong-answer.md) | A forked Python process could take another process's answer for its own | fixed |
| [CL72](cl72-a-submission-forgets-an-answer.md) | A Python submission that was shared or interrupted could give a wrong outcome | fixed |
| [CL73](cl73-a-fork-just-after-a-call.md) | A Python process that was forked just after a call could hang for ever | fixed |
| [CL74](cl74-out-of-threads.md) | A Python wallet that ran out of threads lost hold of a payment that it had sent | fixed |
| [CL75](cl75-a-python-keys-name.md) | Python's `Key.save` did not sync the name of the key's file | fixed |
| [CL76](cl76-a-late-resend-unsettles.md) | A Rust wallet listed a payment as unsettled again after it had been settled | fixed |
| [CL77](cl77-a-cancelled-payment-is-listed.md) | A Rust wallet listed a payment as unsettled after its cancellation had won | fixed |
| [CL80](cl80-a-place-in-a-later-home.md) | A record's place repeated the statement of an account that had moved | fixed |
| [CL81](cl81-cursors-that-name-no-home.md) | Other cursors that name no home still repeated a statement | fixed |
| [CL85](cl85-a-line-on-its-way-back.md) | `kedge pay --file` called a line paid whose money was on its way back | fixed |
| [CL86](cl86-a-late-cancellation-said-unpaid.md) | Python said that paying again was safe when a cancellation had come too late | fixed |
| [CL87](cl87-a-salted-transfer-signed-again.md) | A salted transfer that was signed again was called a conflict | fixed |
| [CL88](cl88-salts-that-did-not-count.md) | The salts of a batch of several transfers were passed over | fixed |
| [CL89](cl89-a-salt-that-was-passed-over.md) | `kedge pay --stdin --salt` dropped the salt, and paid again | fixed |
| [CL90](cl90-a-thousand-with-decimals.md) | `kedge pay --stdin` paid 1 for `1,000.00` | fixed |
| [CL91](cl91-a-thousand-with-a-word-behind-it.md) | `kedge pay --stdin` paid 1 for `1,000 rent` | fixed |
| [CL96](cl96-a-rerun-that-cannot-help.md) | `kedge pay --file` advised a rerun that could never help | fixed |
| [CL100](cl100-a-reference-with-spaces-round-it.md) | `kedge pay --file` paid a reference again that had spaces round it | fixed |
| [CL101](cl101-numbered-references-were-confused.md) | `kedge pay --file` took one hexadecimal reference for another | fixed |
| [CL102](cl102-a-reference-from-an-earlier-file.md) | `kedge pay --file` takes a reference from an earlier file for one of its own | fixed |
| [CL103](cl103-a-space-after-a-comma.md) | `kedge pay --file` took a space after a comma for part of another payment's reference | fixed |
| [CL104](cl104-a-cancellation-that-meets-a-pruned-nonce.md) | The Rust wallet forgot a paid payment when its cancellation met a pruned nonce | fixed |
| [CL105](cl105-a-spaced-reference-paid-during-a-run.md) | `kedge pay --file` paid a reference again that was paid with spaces round it during the run | fixed |
| [CL107](cl107-a-thousand-with-a-sign.md) | `kedge pay --stdin` paid 100 for `+100,000` | fixed |
| [CL108](cl108-pruned-answers-beside-a-silent-member.md) | Beside a silent member, a call that needs many pruned answers times out | fixed |
| [CL109](cl109-a-thousands-mark-in-a-file.md) | `kedge pay` paid 1 for `1,000€` on stdin, and for `1,000 rent` in a file | fixed |
| [CL118](cl118-the-salts-conflict.md) | The guide's step for a saved batch paid twice | fixed |
| [CL119](cl119-parts-waited-until-a-bucket-had-moved.md) | A stopped shard held up the other parts of a batch, unless some bucket had moved | fixed |
| [CL120](cl120-evidence-denied-a-new-account.md) | Evidence of a balance denied an account that had just been opened | fixed |
| [CL121](cl121-python-stayed-at-a-node-that-was-cut-off.md) | Python never left a node that could not reach the payee's shard | fixed |
| [CL122](cl122-in-flight-long-after-it-arrived.md) | The API said that `in_flight` money is between shards, though it may have arrived | fixed |
| [CL123](cl123-a-price-of-nothing.md) | A price of 0 used up an order's name in the example shop | fixed |
| [CO1](co1-vouching.md) | Vouching, as the runbook advised it, lost a payment to one flipped bit | fixed |
| [CO2](co2-an-old-log-excuses-the-last-copy.md) | Two old disks and a true `kedge switched-off` lost a payment | fixed |
| [CO3](co3-a-named-leader-wakes.md) | A named leader that was only frozen committed on a forgotten acknowledgement | fixed |
| [CO4](co4-replaced-without-a-leader.md) | A machine that was replaced without a leader woke, and a payment was lost | fixed |
| [CO5, CO6, CO12](co5-co6-co12-five-old-disks-after-one-second.md) | Five old disks served after one second | fixed |
| [CO9](co9-a-slow-link-is-flooded.md) | A follower on a slow link fell ever further behind | fixed |
| [CO10](co10-two-named-seats.md) | Naming two dead machines lost a payment to one flipped bit | fixed |
| [CO11](co11-healthy-while-nothing-commits.md) | All looked healthy while nothing committed | fixed |
| [CO14, CO19](co14-co19-three-empty-folders.md) | Three empty folders went on with no alarm, and overwrote the true disks | fixed |
| [CO17](co17-slow-disks-elect-nobody.md) | Slow disks elected nobody | fixed |
| [CO18](co18-slow-syncs-never-ready.md) | A member with slow syncs never became ready under load | fixed |
| [CO25](co25-bootstrap-beside-a-wiped-committee.md) | `kedge bootstrap` exited 0 beside a committee that had just been wiped | fixed |
| [CO27](co27-old-disks-beside-a-member-that-stayed-up.md) | Old disks beside a member that stayed up denied a final payment | fixed |
| [CO29](co29-a-last-resort-that-was-not-needed.md) | The last resort was taken when it was not needed | fixed |
| [CO30](co30-a-shard-restored-with-the-main-shard.md) | A shard that went back together with the main shard denied a final payment | fixed |
| [CO31](co31-a-mistaken-bootstrap-starts-an-old-shard.md) | A main shard that is bootstrapped by mistake starts a shard whose disks are old | fixed |
| [CO36, CO39](co36-co39-wiped-disks-that-did-not-count.md) | Some wiped disks did not stop a committee | fixed |
| [CO37](co37-a-false-append-blocks-a-checkpoint.md) | One false append kept a member from its leader's checkpoint | fixed |
| [CO38](co38-a-leader-that-has-not-halted.md) | A halted committee overwrote the last true copy, through a leader that had not halted | fixed |
| [CO40](co40-a-forgotten-refusal.md) | A false append made a member forget that it had refused its leader | fixed |
| [CO41](co41-a-halted-leader-hands-over-once.md) | A leader that alone had halted tried only once to hand over | fixed |
| [CO42](co42-one-term-used-twice.md) | Past the limit, one term can be used twice | fixed |
| [CO44](co44-a-foreign-lineage.md) | The lineage of another committee was taken for a member's own | fixed |
| [CO45](co45-another-block-at-a-final-height.md) | Old main disks took another block for the one that was final at its height | fixed |
| [CO46](co46-another-block-at-an-amendments-height.md) | Old main disks signed another block at the height of an amendment | fixed |
| [CO47](co47-a-doubt-settled-before-the-log-came.md) | A leader's check settled the doubt of followers that lacked its log | fixed |
| [CO55](co55-a-cut-built-at-every-event.md) | A main member built each waiting cut again at every event | fixed |
| [CO56](co56-main-blocks-fill-a-short-disk.md) | Main blocks that were logged for cuts could fill a shard's disks | fixed |
| [CO57](co57-a-new-cut-holds-up-an-old-one.md) | Readers of a cut that no shard could log held up earlier cuts | fixed |
| [CO58](co58-an-added-shard-with-an-empty-block.md) | An added shard vouched for cuts and amendments on the strength of an empty block | fixed |
| [CO70](co70-compare-overlooked-damage.md) | `compare` said that a log held all, where it could not see | fixed |
| [CO71](co71-an-overwritten-payment-was-not-listed.md) | A payment that a liar overwrote was not listed | fixed |
| [CO72](co72-a-late-doubt-stops-the-main-shard.md) | The main shard falls into doubt long after its restarts, and waits for a stopped shard | fixed |
| [CO73](co73-yielding-to-a-member-that-cannot-win.md) | The only member that could win an election put off its campaign for ever | fixed |
| [ED1](ed1-admitted-and-never-started.md) | A shard that was admitted could be impossible to start | fixed |
| [ED3](ed3-one-generation-twice.md) | A wrong clock at one `replace` made twins of later ones | fixed |
| [ED4](ed4-an-expired-leader.md) | A leader whose certificate had expired kept the lead | fixed |
| [ED5](ed5-prepared-nodes.md) | A node that waits to be admitted never hears of a revocation | fixed |
| [ED10, ED11](ed10-ed11-admitting-again.md) | A second `kedge admit` did not finish what the first had begun | fixed |
| [ED12](ed12-dev-waited-in-silence.md) | `kedge dev` waited in silence after its data was deleted | fixed |
| [ED18](ed18-admit-beside-five-empty-disks.md) | `kedge admit` succeeds while an added shard has five empty disks | fixed |
| [ED19](ed19-a-restore-without-its-list.md) | An interrupted restore could leave a ledger without its list of settled receipts | fixed |
| [ED20](ed20-drafts-of-killed-backups.md) | Each backup that was killed left a hidden folder for good | fixed |
| [ED22](ed22-a-noted-time-overruled-a-right-clock.md) | A time that a wrong clock had noted overruled the clock once it was right | fixed |
| [ED23](ed23-a-frame-that-the-tap-did-not-know.md) | The independent check's tap did not know a new message | fixed |
| [ED27](ed27-lead-with-an-old-cluster-file.md) | `kedge lead` and `kedge drain` did not find a member that was added or moved | fixed |
| [ED29](ed29-a-move-names-an-old-epoch.md) | `kedge move` blamed another order when there was none | fixed |
| [LI1](li1-a-stopped-shard-shuts-the-door.md) | Calls that waited for a stopped shard shut the door to all others | fixed |
| [LI2, CO13](li2-co13-the-log-outruns-a-fetch.md) | A member that returned under load fetched checkpoints for ever | fixed |
| [LI3](li3-channel-stops.md) | A channel stopped for good after a failed transfer of the lead | fixed |
| [LI4, CO16](li4-co16-slow-chunks.md) | No checkpoint arrived if a chunk took over half a second | fixed |
| [LI5](li5-busy-for-ever.md) | A source declined payments as busy, though all its receipts were credited | fixed |
| [LI6](li6-deputy-aborts.md) | A rise in the cost of proofs aborted the deputy | fixed |
| [LI7](li7-openings-not-relayed.md) | Openings and moves failed for a client that could not reach the leader | fixed |
| [LI8, CO8](li8-co8-a-hung-disk-fills-the-memory.md) | A hung disk filled a follower's memory | fixed |
| [LI9](li9-a-lead-moved-twice.md) | The main shard's lead moved twice for one slow link | fixed |
| [LI11](li11-a-fetch-far-slower-than-the-log.md) | A member whose fetch was far slower than the log grew never caught up | fixed |
| [LI17](li17-a-queue-that-the-leader-did-not-see.md) | The leader did not see that a prover had fallen behind | fixed |
| [LI18](li18-a-shortage-that-came-and-went.md) | A steady shortage of CPU was seen to come and go | fixed |
| [LI19](li19-a-lost-segment-and-dead-verifiers.md) | A block that had lost a segment tried dead verifiers one by one | fixed |
| [LI20](li20-a-healthy-member-sat-out.md) | A member that was healthy again sat out one more block | fixed |
| [LI21](li21-a-late-seal-after-a-replay.md) | A leader that has just replayed its log seals one block late | fixed |
| [LI22](li22-a-prover-that-never-finished.md) | A prover that never finished kept its turns | fixed |
| [LI23](li23-a-draft-that-filled-the-disk.md) | A checkpoint that could not fit filled the disk | fixed |
| [LI24](li24-a-prover-that-has-just-turned-slow.md) | A prover that has just turned slow holds up two blocks | fixed |
| [LI25](li25-a-far-provers-turns.md) | The farthest prover takes turns, or not, by chance | fixed |
| [LI26](li26-an-audition-that-was-forgotten.md) | A prover that has mended can sit out while a colleague stays slow | fixed |
| [LI27](li27-a-block-for-a-prover-known-to-be-slow.md) | A block went to a prover that was known to be very slow | fixed |
| [LI28](li28-a-false-claim-to-have-finished.md) | A prover that falsely said that it had finished kept its turns | fixed |
| [LI29](li29-distance-taken-for-a-shortage.md) | Distance kept a shortage of CPU flagged after it had ended | fixed |
| [LI31](li31-patience-after-a-slow-proof.md) | After one very slow proof, a stuck prover kept its block for three times as long | fixed |
| [LI32](li32-a-block-without-a-prover.md) | A block had no prover while those who had not failed it were stuck | fixed |
| [LI33](li33-four-stuck-provers.md) | The leader did not prove when all four followers were stuck | fixed |
| [LI35](li35-asking-a-dead-shard.md) | A stream of payments kept its client's processors busy while a shard was dead | fixed |
| [LI37](li37-turns-at-a-distant-shard.md) | A stream's questions for a sound but distant shard waited for each other | fixed |
| [LI38](li38-a-long-proof-with-one-prover.md) | A long proof was never judged while the leader was its shard's only prover | fixed |
| [LI40](li40-a-long-proof-beside-a-stuck-prover.md) | A long proof got no second prover while the leader's fellow provers were stuck | fixed |
| [LI41](li41-a-prover-that-finishes-again-and-again.md) | One member could stop its shard's credits by finishing a task again and again | fixed |
| [LI42](li42-two-stuck-segments.md) | Two provers that stuck on one block's segments kept them | fixed |
| [LI60](li60-a-throttled-prover.md) | A throttled prover does not know it, and is given a whole block | fixed |
| [LI65](li65-a-stopped-former-home.md) | A stopped shard blocked calls about accounts that had left it | fixed |
| [LI66](li66-a-statement-after-many-moves.md) | A statement cost the square of its bucket's moves | fixed |
| [LI67](li67-detours-held-up-sound-shards.md) | Calls that needed a stopped shard held up those about sound ones | fixed |
| [LI68](li68-one-resend-took-every-detour.md) | One resend kept all other calls from going round a stopped shard | fixed |
| [LI70](li70-a-member-with-room-that-is-cut-off-holds-up-a-bucket.md) | A bucket is frozen at a short shard whose only member with room is cut off | fixed |
| [LI71](li71-a-short-successor-that-is-cut-off-from-the-source.md) | A bucket is frozen under a short successor that is cut off from its source | fixed |
| [LI77](li77-a-resend-waits-once-for-each-order.md) | A resend waits in the line for detours once for each of its orders | fixed |
| [LI82](li82-refused-lookups-crowd-sound-shards.md) | Lookups that are refused for a stopped shard crowd out reads about sound ones | fixed |
| [LI86](li86-a-drained-leader-chose-a-member-that-is-cut-off.md) | A drained leader hands the lead back to a member that is cut off | fixed |
| [LI87](li87-no-majority-said-of-a-healthy-shard.md) | A call with a tiny timeout said that a healthy shard had no majority | fixed |
| [LI90](li90-resends-of-a-moved-batch-pile-up.md) | Resends of a moved batch piled up at the leader | fixed |
| [LI94](li94-a-shard-that-answered-was-called-silent.md) | A shard that waited for the main shard was said not to answer | fixed |
| [PR1](pr1-memory-over-budget.md) | A member passed its memory budget while proofs lagged | fixed |
| [PR2](pr2-borrowed-segment.md) | The forger raised a false alarm over a borrowed segment | fixed |
| [PR6](pr6-a-receipt-that-chases-its-bucket.md) | A receipt that chases its bucket waits for a lagging shard each time | fixed |
| [PR7](pr7-a-race-in-the-independent-check.md) | The independent check looked at a node that it was killing | fixed |
| [PR8](pr8-a-leaders-own-proof.md) | A block that a shard's leader had proved itself was never anchored over a lost link | fixed |
| [PR9](pr9-moves-over-a-lost-link.md) | What only a leader can use never came over a lost link | fixed |
| [PR10](pr10-a-move-just-after-a-link-is-lost.md) | A move that is ordered just after two leaders have lost their link can leave for full disks | fixed |
| [PR11](pr11-only-the-leader-is-below-the-line.md) | A bucket is frozen at a short shard though only its leader has less than half of its reserve | fixed |
| [PR13](pr13-a-new-leader-knew-of-no-shortage.md) | A new leader sent a bucket to disks that had long been full | fixed |
| [PR14](pr14-a-waiting-order-was-not-checked-again.md) | An order that had waited for a block sent its bucket to disks known to be full | fixed |
| [PR15](pr15-a-move-just-after-a-restart.md) | A shard that had just restarted sent a bucket to disks that had long been full | fixed |
| [PR17](pr17-a-lead-that-stuck-or-went-to-and-fro.md) | The lead of a short shard stuck at a member that was cut off, or went to and fro | fixed |
| [PR18](pr18-the-only-member-with-room-is-cut-off.md) | A shard's lead stays with the only member that has room, though that is cut off | fixed |
| [PR30](pr30-an-old-map-beside-a-silent-shard.md) | `Describe` could give an old map while a shard is silent | fixed |
| [PR31](pr31-a-hang-up-after-an-early-refusal.md) | After an early refusal, a node could hang up without saying so | fixed |
| [PR32](pr32-openings-refused-by-an-old-map.md) | Openings of one shard were refused as being of several | fixed |
| [PR33](pr33-one-liar-falsified-the-map.md) | One member could falsify the map that an honest node gave | fixed |
| [PR42](pr42-evidence-refused-as-pruned.md) | Evidence of a payment was refused as `pruned`, and not as `not_kept` | fixed |
| [PR44](pr44-lookups-behind-a-stopped-home.md) | Resends that waited for a stopped former home held up the other resends | fixed |
| [PR47](pr47-a-drained-member-was-given-the-lead.md) | The fix of PR18 gave a shard's lead to drained members | fixed |
| [PR48](pr48-only-drained-members-reach-the-main-shard.md) | A shard makes nothing final while only its drained members reach the main shard | fixed |
| [PR50](pr50-the-check-blamed-money-for-its-own-copy.md) | The check of the promises said that money was in flight when its own copy of a feed had stopped | fixed |
| [PR54](pr54-a-survey-chose-a-drained-member.md) | A leader that had lost links passed the lead to a drained member | fixed |
| [PR55](pr55-a-transfer-for-disk-chose-a-drained-member.md) | A transfer for disk chose a drained member when it had no favourite | fixed |
| [PR56](pr56-a-drained-member-alone-has-room-and-links.md) | The lead goes to and fro if the only member with room that reaches the main shard is drained | fixed |
| [PR57](pr57-hearing-a-main-member-that-is-cut-off.md) | To hear a main member that is itself cut off counts as hearing the main shard | fixed |
| [PR58](pr58-the-only-willing-follower-is-cut-off.md) | A bucket stays frozen while a short shard's only willing follower is cut off | fixed |
| [PR63](pr63-the-check-crashed-in-protobuf.md) | The check of the promises crashed in Python's protobuf library | fixed |
| [PR64](pr64-a-test-that-needed-speed.md) | A test of the front door failed on a starved machine | fixed |
| [RE1](re1-added-shard-called-pruned.md) | What an added shard kept was called pruned, and was paid again | fixed |
| [RE2](re2-confirmation-never-lapsed.md) | `--after-pruning` waived the check for ever | fixed |
| [RE3](re3-old-cursors.md) | After a restore, a saved cursor hid every new payment | fixed |
| [RE4](re4-signed-again.md) | The runbook had credited payments signed again after a restore | fixed |
| [RE5](re5-safe-to-stop.md) | "Safe to stop" took no account of full disks | fixed |
| [RE6](re6-wait-for-a-generation.md) | The old machine could satisfy the wait for its replacement | fixed |
| [RE7](re7-statement-breaks-off.md) | A statement that broke off lost its first lines | fixed |
| [RE8](re8-payments-in-no-feed.md) | The runbook forbade signing again the lost payments that no feed shows | fixed |
| [RE9](re9-cursors-at-the-node-service.md) | A member that was asked directly took a cursor from before a restore | fixed |
| [RE10](re10-folders-that-were-never-synced.md) | A loss of power could take a new key, a ledger's folder or a backup | fixed |
| [RE11](re11-a-second-run-kept-the-old-address.md) | A move that was run again left the node with its old address | fixed |
| [RE12](re12-a-renewal-that-was-killed.md) | A renewal that was killed left a key and a certificate that did not match | fixed |
| [RE13](re13-a-preparation-that-was-run-again.md) | A preparation that was killed and run again prepared its nodes twice | fixed |
| [RE14](re14-a-move-that-was-given-up.md) | A move that was killed and given up leaves the node's settings at the new address | fixed |
| [RE18](re18-a-setting-that-came-back.md) | A setting that the operator took out came back, and deleted history | fixed |
| [RE19](re19-credited-on-a-lost-shard.md) | The runbook missed a payment that a lost shard had credited and the restore returned | fixed |
| [RE20](re20-a-move-that-told-nobody.md) | A move back to the roster's address told nobody | fixed |
| [RE21](re21-a-backup-without-the-cluster-file.md) | The documented backup of the operator's folder could not renew or replace | fixed |
| [RE22](re22-a-revoked-token-and-no-leader.md) | With a revoked token, `kedge replace` said that a working committee had no leader | fixed |
| [RE23](re23-one-source-of-the-roster.md) | One member could hide an added shard from an old cluster file | fixed |
| [RE29](re29-cancelled-and-signed-again.md) | The runbook had a cancelled payment signed again after a restore | fixed |
| [RE30](re30-signed-again-too-early.md) | The runbook gave a lost payment one try, which could come before its funds | fixed |
| [RE31](re31-the-winner-struck-out.md) | The runbook could be read to strike out the payment that had won a nonce | fixed |
| [RE32](re32-signed-again-out-of-order.md) | Lost payments that were signed again out of order waited for each other for good | fixed |
| [RE33](re33-a-whole-file-after-a-restore.md) | The runbook gave the flag for a file without saying what to take out of it | fixed |
| [RE35](re35-two-payments-one-reference.md) | After a restore, a file passed over the second of two lost payments with one reference | fixed |
| [RE36](re36-no-feed-after-pruning.md) | The runbook's command saved no feed from a shard that had pruned | fixed |
| [RE37](re37-an-unknown-end-paid-twice.md) | After a restore, a payment of unknown end was paid again though the backup held it | fixed |
| [RE38](re38-a-killed-file-has-no-nonces.md) | After a restore, the lost lines of a killed file stayed unpaid | fixed |
| [RE39](re39-a-refusal-signed-again.md) | After a restore, a refused payment and a lookalike were signed again | fixed |
| [RE40](re40-one-payment-two-nonces.md) | After a restore, a payment that had had two nonces was paid twice | fixed |
| [RE41](re41-still-owed-at-a-second-restore.md) | A second restore passes over a payment that was still owed from the first | fixed |
| [RE42](re42-a-newer-backup-after-an-older.md) | Giving up a restore for a newer backup misses one payment, and repeats another | fixed |
| [RE43](re43-two-runs-garble-one-log.md) | Two runs of `kedge pay --file` that share a log garble the nonces that they say | fixed |
| [RE48](re48-a-lost-preferred-zone.md) | The last machine of a lost preferred zone could not be replaced in another | fixed |
| [RE49](re49-a-generation-left-from-the-old-ledger.md) | A restored ledger did not start on a machine that had been a replacement | fixed |
| [RE50](re50-an-old-folder-takes-a-generation-back.md) | A folder from an old copy takes a replacement's generation back to 0 | fixed |
| [RE54](re54-a-fresh-file-had-a-retention.md) | A `node.toml` that was made afresh had a retention that the operator had given up | fixed |
| [RE57](re57-a-failed-read-reset-the-token.md) | A failed read of `cluster.toml` put token 0 back into it | fixed |
| [RE58](re58-an-unreadable-certificate-counted-as-none.md) | A certificate that could not be read counted as generation 0 | fixed |
| [SE1, SE16](se1-se16-memory-for-strangers.md) | A caller with no token could take all of a node's memory | fixed |
| [SE2](se2-cancelled-calls-spend-the-pace.md) | Calls that one token gave up on kept every other token waiting | fixed |
| [SE5, SE17](se5-se17-a-revoked-token-goes-on.md) | A revoked token went on acting, and on holding memory | fixed |
| [SE6](se6-one-token-holds-every-connection.md) | One token could hold every connection of a node | fixed |
| [SE7](se7-nodes-are-shown-the-operators-token.md) | Any node could instruct every other with the operator's token | fixed |
| [SE8](se8-a-false-map-outlasts-the-liar.md) | One false map stopped an honest front door for good | fixed |
| [SE9](se9-payers-are-not-metered.md) | A payer's calls had no limit on memory, and unread streams never ended | fixed |
| [SE10, ED9](se10-ed9-a-replaced-machine-takes-its-seat-back.md) | A replaced machine could take its seat back | fixed |
| [SE11](se11-half-sent-frames.md) | Any node's certificate could pin 1.4 GB at any other node | fixed |
| [SE12](se12-a-relay-outlives-its-caller.md) | A stuck relay left its stream at the leader | fixed |
| [SE14](se14-revocations-use-up-amendments.md) | Revocations used up a ledger's amendments | fixed |
| [SE15, ED7](se15-ed7-a-false-generation.md) | One node's lie gave two machines of a seat one generation | fixed |
| [SE20](se20-any-node-for-python.md) | Any node could pose as any other to the Python client | fixed |
| [SE21](se21-a-recorded-instruction.md) | A signed instruction could be sent again, or held back, for as long as its node ran | fixed |
| [SE22](se22-instructions-called-unreachable.md) | An instruction or an amendment that may have taken effect was said to have had none | fixed |
| [SE23](se23-requests-dearer-than-their-pages.md) | A `read` token could make a node hold gigabytes that no limit counted | fixed |
| [SE24](se24-unread-streams-pass-the-budget.md) | One `pay` token's streams could hold more memory than a node has | fixed |
| [SE26](se26-remembered-headers.md) | A caller with no token could make each connection hold over a megabyte | fixed |
| [SE27](se27-questions-for-many-balances.md) | Questions for many balances cost far more than they were charged | fixed |
| [SE28](se28-emptying-a-clients-table.md) | Emptying a client's table of headers turned honest clients away, and could be evaded | fixed |
| [SE29](se29-unread-streams-keep-the-window.md) | Streams that were left unread stopped every other call on their connection | fixed |
| [SE30](se30-head-with-a-body.md) | An answer to `HEAD` could have a body over HTTP/2 | fixed |
| [SE31](se31-revocations-were-not-relayed.md) | A revocation did not pass from one shard to another | fixed |
| [SE32](se32-a-renewal-from-the-future.md) | `kedge replace` did not revoke a certificate that was renewed by a clock that was ahead | fixed |
| [SE33](se33-prepared-with-a-revoked-certificate.md) | `kedge prepare` could issue a certificate that was already revoked | fixed |
| [SE36](se36-bursts-of-long-headers.md) | Bursts of calls with long headers filled a node's memory, with no token | fixed |
| [SE38](se38-a-gatherer-vouches-for-a-liar.md) | One stolen member could have an honest colleague bear out its long proof | fixed |
| [SE39](se39-one-lease-takes-all-buffers.md) | One token could take all of the gateway's buffers | fixed |
| [SE40](se40-two-large-leases-at-once.md) | Two large charges at once could take a token past its share | fixed |
| [SE42](se42-a-renewal-that-replace-cannot-see.md) | `kedge replace` did not revoke a renewal that it could not see | fixed |
| [SE43](se43-a-follower-reads-before-it-has-heard.md) | A follower that had been cut off answered reads before it heard of a revocation | fixed |
| [SE45](se45-a-renewal-without-the-main-shard.md) | A renewal while the main shard was down shut a replacement out | fixed |
| [SE46](se46-a-replacement-that-is-in-no-roster.md) | A renewal shut out a replacement that the main shard had not been told of | fixed |
| [SE47](se47-a-revocation-from-an-old-copy.md) | `kedge revoke NODE` from an old copy succeeded, and left a replaced machine's certificate good | fixed |
| [SI1](si1-a-leader-that-commits-nothing.md) | A leader that could commit nothing stayed in office | fixed |
| [SI2](si2-stale-follower.md) | A destination pulled for ever from a follower that was behind | fixed |
| [SI3](si3-unheard-fetch.md) | A moved bucket stayed frozen behind a lost link | fixed |
| [SI4](si4-a-main-leader-that-nobody-doubts.md) | A main leader that no shard could reach stayed in office | fixed |
| [SI5](si5-a-fault-that-outlasted-the-calm.md) | A slow processor outlasted the simulator's calm | fixed |
| [SI6](si6-a-slow-disk-leaves-a-read-waiting.md) | A member with a slow disk left a question about the past unanswered | fixed |
| [SI7](si7-said-to-need-a-disk-and-went-on.md) | A committee that was said to need a disk did not wait for one | fixed |
| [SI10](si10-a-cut-that-lost-no-answer.md) | A test cut a link that the answer did not take | fixed |
| [SI11](si11-a-bound-that-no-leader-could-keep.md) | A test asked the leader to foresee a slow prover | fixed |
| [SI12](si12-a-third-checkpoint-on-a-disk-for-two.md) | A test took a third checkpoint for fetched history | fixed |
| [SI13](si13-too-few-proofs-to-show-a-share.md) | A test judged a verifier's share by too few proofs | fixed |
| [SI14](si14-a-far-prover-that-sat-out-by-chance.md) | A test's figure held only if a far prover sat out | fixed |
| [SI15](si15-a-stop-on-a-disk-counted-as-good.md) | The simulator did not expect a member to find a flipped bit in its own log | fixed |
| [SI16](si16-a-record-put-down-to-another-entry.md) | The oracle held a record against the disks of another entry | fixed |
| [ST1](st1-healthy-with-damaged-archive.md) | A member whose archive was damaged said that it was healthy | fixed |
| [ST2](st2-one-disk-loses-blocks.md) | One lost disk lost final blocks for good | fixed |
| [ST3](st3-stray-index-or-archive.md) | Another ledger's index, or another shard's archive file, was answered from | fixed |
| [ST5](st5-false-past-from-a-colleague.md) | One colleague could give a refilling member a false past | fixed |
| [ST7](st7-failed-read-erases.md) | A read that failed once erased a block, an archive file or the whole log | fixed |
| [ST8](st8-scrub-never-came-round.md) | The scrub never came round | fixed |
| [ST9, TO1](st9-pruned-height-lost.md) | The pruned height was lost with the index | fixed |
| [ST10](st10-pruning-stops-archiving.md) | Pruning made upkeep slow, and slow upkeep stopped all archiving | fixed |
| [ST11](st11-one-lost-block-costs-all.md) | One block that nobody had cost all later history | fixed |
| [ST12](st12-one-colleague-fills-the-memory.md) | One colleague could make a member hold 16 GiB | fixed |
| [ST13](st13-false-anchored-height.md) | One colleague could give a block a later anchored height | fixed |
| [ST14](st14-main-archive-never-pruned.md) | The main shard's archive was never pruned | fixed |
| [ST15](st15-reserve-without-hysteresis.md) | Work stops and starts while the free space hovers at the reserve | fixed |
| [ST16](st16-statement-begins-too-late.md) | A statement silently left out lines while lost blocks were returning | fixed |
| [ST17](st17-lonely-follower-never-checkpoints.md) | A follower that reached only its leader never cut its log | fixed |
| [ST18](st18-scrub-exits-on-a-failed-read.md) | A read that failed while the log was checked stopped a sound node | fixed |
| [ST19](st19-damaged-record-taken-back.md) | A record that could not be read was taken back though it was damaged | fixed |
| [ST20](st20-two-looks-at-the-index.md) | A statement could begin with the lines of an earlier stay | fixed |
| [ST24, ST25](st24-st25-a-false-start-to-a-refill.md) | A false start to a refill spoiled later records, or kept the refill from ending | fixed |
| [ST27](st27-a-main-member-that-missed-signatures.md) | A main member that missed one block's signatures stood still for ever | fixed |
| [ST28](st28-a-liar-made-the-main-shard-leave.md) | One false entry made most of the main shard leave together | fixed |
| [ST29](st29-a-leader-that-lacks-signatures.md) | A main leader that lacks a block's signatures keeps the lead, and certifies nothing | fixed |
| [ST40](st40-a-late-answer-takes-a-colleagues-turn.md) | A liar's late answer costs an honest colleague its turn | fixed |
| [ST41](st41-records-that-no-member-supplies.md) | Members that pruned left a block on one disk | fixed |
| [ST50](st50-a-lost-archive-file-that-is-open.md) | An archive file that was lost while it was open went unnoticed | fixed |
| [ST51](st51-appends-to-a-replaced-log-file.md) | A log file that was replaced with an exact copy passed the scrub | fixed |
| [ST52](st52-small-files-were-never-checked.md) | A running member never checked its small files | fixed |
| [ST56](st56-another-folder-was-given-our-identity.md) | Another node's folder was given this node's identity | fixed |
| [ST57](st57-a-full-disk-was-taken-for-damage.md) | A small file that a full disk could not replace was taken for damaged | fixed |
| [ST58](st58-a-true-disk-was-marked-as-old.md) | A halted member marked its true disk as old | fixed |
| [ST59](st59-advice-to-empty-the-last-copy.md) | A refused node told its operator to empty what could be the last copy | fixed |
| [ST66](st66-one-pruner-ends-a-read.md) | One member that has pruned ends a read that the others could answer | fixed |
| [ST73](st73-a-lost-main-block-is-asked-for-again.md) | A height that every main member had lost was refused as if it would come back | fixed |
| [ST75](st75-failed-reads-pruned-the-last-copy.md) | A few seconds of failed reads made a member delete the last copy of its history | fixed |
| [ST76](st76-a-deleted-checkpoint-stalls-a-refill.md) | Deleted checkpoints stalled a colleague's refill | fixed |
| [ST80](st80-a-failed-read-of-the-index.md) | A failed read of the index stopped a running member | fixed |
| [ST81](st81-a-colleagues-index-erased-the-archive.md) | A colleague's index, or its file `pruned`, made a member erase its archive | fixed |
| [ST82](st82-given-up-before-the-fourth-was-heard.md) | A member gave up a lost first file that one colleague still had | fixed |
| [ST93](st93-files-out-of-reach-were-erased.md) | A data folder that was out of reach for a moment made a member delete the last copy of its history | fixed |
| [ST98](st98-a-file-that-nobody-found-for-a-moment.md) | A file that no member found for a moment is called lost until one restarts | fixed |
| [ST88](st88-a-failed-listing-of-the-index.md) | A failed listing of the index's folder stopped a running member | fixed |
| [ST94](st94-a-file-of-another-size-erased-the-archive.md) | One archive file with another number of heights made a member erase all its others | fixed |
| [TO5, CO28](to5-co28-an-admitted-and-empty-shard.md) | The main shard, and a shard that is admitted and empty | fixed |
| [TO6, ED8](to6-ed8-renewing-shuts-a-machine-out.md) | A renewed certificate shut a replacement out | fixed |
| [TO7](to7-an-older-data-folder.md) | On an older data folder, every shard member rebuilt in a loop | fixed |
| [VA1](va1-frozen-move.md) | A move froze its bucket and its channel for good | fixed |
| [VA2](va2-dear-witness.md) | A legal block took 2.5 GB to prove | fixed |
| [VA4](va4-the-last-term.md) | One message with a huge term ended a committee | fixed |
| [VA5, VA24, TO2](va5-unanchored-blocks.md) | A leader could leave any number of blocks to be proved | fixed |
| [VA6](va6-a-false-hello.md) | A false hello retired a colleague | fixed |
| [VA7, VA21](va7-swelling-pieces.md) | A proof, or an archived block, swelled 24 times in the decoder | fixed |
| [VA10](va10-false-pull.md) | One false pull lifted a channel's limit for the term | fixed |
| [VA11, VA22](va11-dropped-anchors.md) | A main checkpoint could drop anchors that a shard still needed | fixed |
| [VA12](va12-staging-past-its-limit.md) | Staging went past its limit | fixed |
| [VA13](va13-credits-quarter.md) | Credits did not get their quarter of a block | fixed |
| [VA14](va14-false-leader.md) | A follower that named itself leader held up a channel | fixed |
| [VA15](va15-a-checkpoint-without-end.md) | A checkpoint's source could take for ever | fixed |
| [VA16, VA20](va16-liar-fills-the-room.md) | A liar in any shard kept a moved bucket frozen | fixed |
| [VA17](va17-late-parcel.md) | One well-timed parcel stopped a channel | fixed |
| [VA18, VA23, TO3](va18-move-to-a-full-disk.md) | A bucket was sent to a shard that was short of disk, and frozen | fixed |
| [VA19](va19-anchor-not-in-the-log.md) | A checkpoint with an anchor that the log lacked stopped a shard | fixed |
| [VA26](va26-two-slow-moves.md) | Two slow moves to one shard froze each other for good | fixed |
| [VA27](va27-a-pause-outlasts-the-liar.md) | A pause that a liar had made long kept a moved bucket frozen | fixed |
| [VA28](va28-a-move-that-cannot-go.md) | A move that could not go was said to finish by itself | fixed |
| [VA29](va29-bystanders-in-a-witness.md) | Accounts that a block left alone took its proof past the memory budget | fixed |
| [VA31](va31-five-full-segments.md) | Each segment of a false proof could take a block's worth of memory | fixed |
| [VA32](va32-five-full-witnesses.md) | Each segment of a false proof could still hold a block's worth of accounts | fixed |
| [VA43](va43-a-false-index-to-read-at.md) | One false index to read at kept other committees from starting | fixed |
| [VA45](va45-an-early-order-skipped-its-checks.md) | An order that came too early skipped the checks of a move | fixed |
| [VA46](va46-a-checkpoint-took-the-rest-of-the-reserve.md) | A bucket and its checkpoint could take the whole reserve of all five members | fixed |
| [VA47](va47-a-block-waits-for-a-stuck-prover.md) | The oldest block waited for ever for a prover that was stuck with a later one | fixed |
| [VA48](va48-a-prover-that-hears-only-its-leader.md) | A prover that heard only its leader could never begin | fixed |
| [VA49](va49-a-shifted-tag.md) | Followers put off the wrong kind of entry | fixed |
| [VA50](va50-a-parcel-logged-twice.md) | A late parcel went into the log again, and could freeze a bucket that would have fitted | fixed |
| [VA51](va51-a-first-attempt-called-a-replay.md) | An order whose payer was just arriving was called a replay at its first attempt | fixed |

## Bugs of 249b0461

Each file says how far its bug is fixed. The open ones are in [the known issues](../../docs/reference/known-issues.md).

These were open at 1858dafc, and have ended since. Some were found later than 249b0461, and have no file here. ST1, ST2 and ST4 are of those, and are not the bugs with those ids in the table above.

| Bugs | What ended them |
|---|---|
| NW1, K16, K19, K35, K36, K40, K48, K66, K78, AN1, MO1, MO3, MO6, R4, R8, RC1, RV16, TB5, TK2, U22, U33, U38, U39, U44, UM2 | [No ledger runs below level 4](../decisions/410-no-ledger-below-level-4.md), so [the lenient rules only replay old blocks](../decisions/420-one-level-everywhere.md). |
| UC2, UF5, NW2, U8 | [The ledger's policy](../decisions/430-the-policy-decides.md), and [main members that witness each block](../decisions/431-main-members-witness-each-block.md) |
| ST1, ST2, ST4 | [Deposits are compared, scrubbed and split](../decisions/432-deposits-are-compared-scrubbed-and-split.md). |
| UQ1, PB1 | [A backup is never short in silence](../decisions/441-a-backup-is-never-short-in-silence.md). |
| K17 | [A loss names a silent shard's buckets](../decisions/442-the-buckets-of-a-silent-shard.md). That brought in [SS1](ss1-a-silent-shards-ids-change.md). |
| U18 | [A status says where the money is](../decisions/450-a-status-says-where-the-money-is.md). |
| PB2 | [Keys that a proxy cannot change](../decisions/451-keys-that-proxies-cannot-change.md) |
| U27, MO14, TM3 | [A key's row](../decisions/452-a-keys-row.md) has its kind and a full hash, and a request notes its names. |
| TK4 | [A closing waits for exchanges](../decisions/460-a-closing-waits-for-exchanges.md). |
| R12, U19 | [Lenders and funds come from tills](../decisions/461-lenders-and-funds-from-tills.md). |
| W33 | [A read says what history cannot show](../decisions/462-say-what-history-cannot-show.md). |
| U43, UN1, UN4, TU3, UG3 | [`now` is a cursor](../decisions/470-now-is-a-cursor.md). |
| U11 | [A shard's time never goes back](../decisions/471-a-shards-time-never-goes-back.md). |
| U20, PB3 | [A cursor names its selection](../decisions/472-a-cursor-names-its-selection.md). |
| U17, TB2 | [A salt that is saved](../decisions/480-a-salt-that-is-saved.md) |
| K14, UQ2 | [Runs instead of guesses](../decisions/481-runs-instead-of-guesses.md) |
| K18 | [Exit 0 means credited](../decisions/482-exit-0-means-credited.md). |
| K27, K28 | [Marked keys](../decisions/483-marked-keys.md) |
| C17g, PB4 to PB9 | Small fixes in the relay, the teller's HTTP server and the readers of files |

[Tokens that expire](../decisions/473-tokens-that-expire.md) narrowed U26 and K34.

- [A last backup preferred a damaged copy of the starting accounts to a sound file](a-last-backup-preferred-a-damaged-origin.md)
- [A new main disk that was short of room gave up its colleagues' deposits for good](a-new-main-disk-that-was-short-of-room-gave-up-deposits.md)
- [A new main disk was healthy before it had copied the deposits](a-new-main-disk-was-healthy-without-its-deposits.md)
- [A refused bootstrap had started another committee (narrowed)](a-refused-bootstrap-started-another-committee.md)
- [C11. Slow bodies with no length held up every other write](c11-bodies-with-no-length.md)
- [C13: an endpoint with the bucket's name half worked](c13-an-endpoint-with-the-buckets-name.md)
- [C17a, C17b, C17e. Bodies and times were read loosely](c17b-bodies-and-times-were-read-loosely.md)
- [C17h, OP1. A cell was read in two ways](c17h-a-cell-was-read-in-two-ways.md)
- [C17j. Root locked a teller out](c17j-root-locked-a-teller-out.md)
- [C2. One payer's metadata could stop the readers of events](c2-deep-metadata-stops-readers.md)
- [C3: a failed delete had a checkpoint stored without end](c3-a-failed-delete-repeated-a-base.md)
- [C4, C10, C14, C15 and C17i: the store's client misread its library](c4-real-buckets-and-directories.md)
- [C7: the systemd unit ignored a rebuilt member's data](c7-the-unit-ignored-rebuilt-data.md)
- [C9. Two certificates of tellers clashed](c9-two-certificates-of-tellers-clashed.md)
- [CN1, KY4, MO7, CN11. A cancelled key exited 0](cn1-a-cancelled-key-exited-0.md)
- [CN10. A resend exited 1 while unknown](cn10-a-resend-exited-1-while-unknown.md)
- [CN12, K15, U13. A respelled name was funded again](cn12-a-respelled-name-was-funded-again.md)
- [CN14, TB6. The marketplace undid its answers](cn14-the-marketplace-undid-its-answers.md)
- [CN15, C17f, C17g, CN26. Four wrong assumptions about libraries](cn15-four-wrong-assumptions-about-libraries.md)
- [CN16. In Go, a call with no body got 400](cn16-null-for-no-body.md)
- [CN17, CN24. Two imports stopped each other](cn17-two-imports-stopped-each-other.md)
- [CN18. A command refused a key that is not ASCII](cn18-a-command-refused-a-key-that-is-not-ascii.md)
- [CN19. A freeze ended payments of bills](cn19-a-freeze-ended-payments-of-bills.md)
- [CN2. Rows above the header vanished](cn2-rows-above-the-header-vanished.md)
- [CN20, MO13. A released hold counted as paid](cn20-a-released-hold-counted-as-paid.md)
- [CN21. A payout run that waited through a rebuild paid a line twice](cn21-a-payout-line-paid-twice.md)
- [CN23. Python's `submit` said `credited` of a lost payment, and sent nothing](cn23-python-repeated-a-lost-answer.md)
- [CN25. `kedge import` exited 0 before its accounts were final](cn25-an-import-ended-before-finality.md)
- [CN27. A refund dropped its key](cn27-a-refund-dropped-its-key.md)
- [CN28. A bill was paid twice when one caller waited through a rebuild](cn28-a-bill-paid-twice.md)
- [CN29. Python resent a lost order by itself, and cancelled before finality](cn29-python-built-on-what-was-not-final.md)
- [CN3, CT2, CN22, K14. A respelled reference was paid again](cn3-a-respelled-reference-was-paid-again.md)
- [CN4. On a restored ledger, an import skipped balances with exit 0](cn4-an-import-after-a-restore.md)
- [CN6. Paid lines were called not sent](cn6-paid-lines-were-called-not-sent.md)
- [CN8, C1, CN7, C12, C17c. Clients stayed with a bad teller](cn8-clients-stayed-with-a-bad-teller.md)
- [CN9. A name on stdin needed spaces](cn9-a-name-on-stdin-needed-spaces.md)
- [CR1, CR2. A move or a refill over a slow link never ended](cr1-a-move-over-a-slow-link.md)
- [CR3. A leader that could not write its archive kept the lead](cr3-a-leader-that-cannot-archive.md)
- [CR4: a restart on a short disk left the member without its index](cr4-a-restart-on-a-short-disk.md)
- [CT1. A shifted row was paid](ct1-a-shifted-row-was-paid.md)
- [CU1. `kedge currency` failed after it had added a currency](cu1-a-currency-added-and-called-failed.md)
- [CU2. A teller that had just started said that a float did not exist](cu2-a-new-teller-finds-no-float.md)
- [HI1, RC2. A teller's statement dropped lines that were kept](hi1-a-teller-drops-kept-lines.md)
- [HI11 and RV8: members waited for blocks that a retention had deleted](hi11-a-member-waited-for-pruned-blocks.md)
- [HI12: a member that was left on the old store raised no alarm](hi12-a-member-left-on-the-old-store.md)
- [HI13. Over HTTP/1.0, a CSV that broke off looked whole](hi13-a-short-csv-looks-whole.md)
- [HI2, HI8, HI10. Adjacent periods lost a line across a move](hi2-periods-lose-lines-across-a-move.md)
- [HI3. Balances before a time held later payments](hi3-a-time-takes-in-later-payments.md)
- [HI4: an empty member with no retention had the store's history deleted](hi4-an-empty-keeper-had-the-store-deleted.md)
- [HI5: a remount left a hole in the store](hi5-a-remount-left-a-hole-in-the-store.md)
- [HI6: a signed loss in the store stopped statements for good](hi6-a-signed-loss-stopped-statements.md)
- [HI7: a retention could not free a full store](hi7-a-full-store-was-never-pruned.md)
- [HI9. Readers of old events stopped new events for everybody](hi9-old-readers-stop-new-events.md)
- [K1: one damaged object lost evicted history](k1-one-damaged-object-lost-history.md)
- [K10. A lying leader can stop its committee (tried and failed)](k10-signed-generations-do-not-save-a-committee.md)
- [K104: a member acknowledged into a removed log file](k104-a-removed-log-still-acknowledged.md)
- [K105. One node could pose as another to the samples](k105-any-node-passed-for-another.md)
- [K106: a crash in mid-prune on a full disk kept a member out](k106-a-full-disk-in-mid-prune.md)
- [K107. An idle client could not find a ledger whose nodes had nearly all moved](k107-an-idle-client-after-many-moves.md)
- [K108. An empty channel was busy while two leaders missed each other](k108-busy-while-leaders-miss-each-other.md)
- [K109. False pulls that kept coming lifted a channel's limit](k109-false-pulls-lift-a-limit.md)
- [K13, CN13, U23, U59. A split number was paid](k13-a-split-number-was-paid.md)
- [K16 and K66. A closing made an exchange pay one side, or stranded a till's money](k16-an-exchange-pays-one-side.md)
- [K17. A lost transfer's id named the next payment, once its payer had moved](k17-a-lost-id-after-a-move.md)
- [K18. `kedge pay --wait acknowledged` exits 0 for a trial payee that is closed](k18-a-closed-trial-payee.md)
- [K19, R4 and RC1. A funded call was declined for good because its till was short](k19-a-short-till-uses-the-key.md)
- [K2 and U3. The loss of one committee undid every shard's final payments](k2-one-lost-committee-undid-every-shard.md)
- [K20. A lost payment was called credited when its twin arrived](k20-a-twins-arrival.md)
- [K21. A program that ignores `rebuilds` takes a lost payment for final](k21-a-program-that-ignores-rebuilds.md)
- [K22. A rebuilt shard's old members served commands that had the old file](k22-old-members-served-commands.md)
- [K23, U30. One member could falsify a statement, a feed or a balance](k23-one-members-word.md)
- [K25. Two members that lied in one lookup had a key paid twice](k25-two-liars-in-one-lookup.md)
- [K27 and K28. A public key was taken for a secret one, or the reverse](k27-a-public-key-as-a-secret.md)
- [K29. A teller's revoked token worked until a restart](k29-a-revoked-token-works-on.md)
- [K30. Callers with no token could hold 600 MiB of a node](k30-strangers-with-every-connection.md)
- [K31. The oldest retired certificates were believed again](k31-retired-certificates-crowded-out.md)
- [K32. Retired main keys could fool a new machine](k32-an-empty-node-believed-retired-keys.md)
- [K33. A node with a wrong clock accepts an expired certificate](k33-a-wrong-clock-and-an-expired-certificate.md)
- [K35. A lying leader staged 4 GB of invented accounts during any move](k35-a-liar-stages-invented-accounts.md)
- [K36. Two members made every verifier hold 640 MiB each](k36-two-liars-announce-long-proofs.md)
- [K37. A lone member could fill an auditor's memory](k37-a-lone-member-fills-memory.md)
- [K39. A teller that had fallen behind paid nothing](k39-a-teller-that-has-fallen-behind.md)
- [K4: a second bootstrap was taken though the store had the history (narrowed)](k4-a-second-bootstrap-beside-the-store.md)
- [K40: a member stayed out for a damaged `accounts.bin`](k40-no-start-without-the-first-accounts.md)
- [K41. A mended endpoint stayed disabled](k41-a-mended-endpoint-stays-disabled.md)
- [K41b. One event's long `Retry-After` held up every account](k41b-a-long-retry-after-holds-up-others.md)
- [K41c. One account's pruned events disabled its whole endpoint](k41c-a-pruned-account-disables-its-endpoint.md)
- [K42. A large batch that was resent after a move could stay unknown](k42-a-large-resend-never-ended.md)
- [K43. A backup, audit or export of a large shard timed out](k43-a-long-download-timed-out.md)
- [K44: a main member that kept more waited for evicted records](k44-a-main-member-waited-for-evicted-records.md)
- [K45 and RV16: a lost block stopped payments by key for a week](k45-lost-keys-stopped-payments.md)
- [K47. True disks from just after a seal left a committee halted](k47-true-disks-from-just-after-a-seal.md)
- [K48. A retired main key stopped a channel for good](k48-a-retired-key-stops-a-channel.md)
- [K49: a liar could seat a generation that no replacement would pass](k49-a-seat-that-could-not-be-fenced.md)
- [K5. A member that went back to a snapshot of its memory was never noticed (narrowed)](k5-a-snapshot-of-memory-went-unnoticed.md)
- [K50. Two liars spoiled a refilling member's cuts](k50-two-liars-spoil-cuts.md)
- [K54. A drill called late balances wrong](k54-late-balances-were-called-wrong.md)
- [K59, U47. Credits are late while members get new keys](k59-u47-new-keys-delay-credits.md)
- [K6, K3. A copied folder, and a named seat (no fix)](k6-a-copied-folder-on-another-host.md)
- [K63. Status checks timed out, and were not refused](k63-checks-time-out-in-line.md)
- [K64. A resend was searched to its end after its caller had gone](k64-a-resend-whose-caller-has-gone.md)
- [K65. A teller's batches take the nonces of a payer that is its own lane](k65-a-payer-that-is-its-own-lane.md)
- [K67. A new disk answers for keys only once it has indexed the whole window (open)](k67-a-new-disk-indexes-its-whole-key-window.md)
- [K68, TD2. A moved account could not pay by key while its former shard was stopped](k68-td2-keys-at-a-stopped-former-home.md)
- [K69, K71, K72. Reads that could go round a stopped shard did not](k69-k71-k72-detours.md)
- [K70. One refund held up every reader of events](k70-a-refund-holds-up-every-reader.md)
- [K73. A read of a key said nothing while its payee's shard was down](k73-a-keys-debit-is-not-shown.md)
- [K74. A past balance needed the account's present shard](k74-a-past-balance-needs-the-present-shard.md)
- [K75. A teller's statement needed a payer's shard that had once been rebuilt](k75-a-statement-needs-a-rebuilt-shard.md)
- [K92: a walk through stored blocks took over 15 s](k92-a-walk-through-a-slow-store.md)
- [KY1. One slow clock had keys paid twice after a longer block interval](ky1-one-early-time-ends-the-key-window.md)
- [KY13. A teller that had just started left `currency` out](ky13-a-new-teller-omits-the-currency.md)
- [KY2. After a move, a split with a closed payee was partly paid](ky2-a-split-is-partly-paid.md)
- [KY3. An old use of a key hid the new one after its bucket moved back](ky3-an-old-use-hides-the-new.md)
- [KY5, MO2, MO8. A resent refund needed its payment](ky5-a-resent-refund-needs-its-leg.md)
- [KY6, KY10, KY12. A name that could not be read hid the key, or a fault](ky6-names-come-before-the-key.md)
- [KY8. Sixteen bodies of 4 MiB could kill a teller](ky8-small-values-take-gigabytes.md)
- [KY9. One payer's splits filled a whole teller](ky9-splits-fill-a-teller.md)
- [A freeze was refused as not allowed, just after a move](late-news-of-a-move-takes-a-lanes-rights.md)
- [LD1. A bucket that had moved often could not pay from another region](ld1-a-lookup-that-never-ends.md)
- [LD2. After a restore and a rebuild, a lost hold's id captured another hold](ld2-a-lost-holds-id-after-a-restore.md)
- [LD3: a shard could not be rebuilt after a signed loss](ld3-no-rebuild-after-a-signed-loss.md)
- [LD4. An opening with `wait_for: final` was answered before it was final](ld4-an-opening-was-called-final.md)
- [LD6. A killed import could not be finished after a name was corrected](ld6-an-edited-import-lacks-funds.md)
- [LD7. A stop that was called safe ended payments by key](ld7-safe-to-stop-ends-keys.md)
- [LD8. Events from a time before a restore began at the restore, with no sign](ld8-events-from-before-a-restore.md)
- [LD9 and R12. A float in the wrong currency, and a repayment to the wrong float](ld9-the-wrong-float.md)
- [LS1. `kedge pay --wait acknowledged` waited for finality](ls1-wait-acknowledged-waited-for-finality.md)
- [MO1. An owner emptied its frozen account by lowering a credit line](mo1-an-owner-empties-its-frozen-account.md)
- [MO10. A dealer could not tell which exchange a debit was for](mo10-a-dealers-debits-are-bare.md)
- [MO11. A closed account was lent money, and a frozen dealer's exchange was paid](mo11-controls-do-not-bind-tills.md)
- [MO12. One hold that needed a stopped shard delayed all expiries of a healthy one](mo12-one-hold-delays-all-expiries.md)
- [MO14, RQ1 and TB4. A request that its owner signed read as what it was not](mo14-a-request-reads-as-what-it-was-not.md)
- [MO3 and AN1. Changes of a limit kept the float's money in a till](mo3-a-lower-limit-drains-the-float.md)
- [MO4, R11, KY7. Lookups needed blocks that could not matter, or waited for lost ones](mo4-refunds-search-too-far-back.md)
- [MO6, U22 and MO5. A resend debited the dealer again, or was refused for good](mo6-a-late-resend-starts-afresh.md)
- [MO9. Opening a name whose account had another owner got 200](mo9-a-replayed-opening-hides-a-new-owner.md)
- [OP10, LD5 and OP9. `kedge teller dismiss` left officers, or dismissed the wrong custodian](op10-dismiss-goes-by-the-wrong-key.md)
- [OP2. After an upgrade, buckets that had moved twice could not pay by key](op2-a-pruned-move-stops-keys.md)
- [OP4. `kedge dev` left a used ledger at its old level](op4-dev-keeps-an-old-level.md)
- [OP5. The manual's roll restarted nothing, and exited 0](op5-a-roll-that-restarts-nothing.md)
- [OP6. A script of preparations that was run again prepared everything twice](op6-a-script-of-preparations-run-again.md)
- [OP7: a rebuilt shard waited for blocks that 9ce1192c had pruned](op7-a-rebuilt-shard-waited-for-pruned-blocks.md)
- [OP8, U8. An added shard silently lacked the object store or the key window](op8-an-added-shard-lacks-settings.md)
- [R1. After `last-resort start`, a name paid another customer](r1-the-last-resort-gave-ids-away.md)
- [R1b. After `last-resort serve`, a lost transfer's id named another](r1b-serve-gave-ids-away.md)
- [R1c. A teller remembered a name whose opening was lost](r1c-a-teller-remembered-a-lost-name.md)
- [R2: one shard's retention stopped another's rebuild](r2-a-retention-stopped-another-rebuild.md)
- [R3. A backup lacked an acknowledged payment in a second currency](r3-a-backup-without-a-later-currency.md)
- [R5. A payment that was answered as final and credited came back after a rebuild](r5-a-final-payment-came-back.md)
- [R6. A call that had taken effect was answered as refused](r6-refused-but-done.md)
- [R7. A second custodian's failed call blocked the first one's overdrafts](r7-a-stranger-takes-a-tills-name.md)
- [R8. Any teller could cancel any account's keys](r8-officers-use-up-keys.md)
- [R9. A capture could be answered as `credited` when it paid nobody](r9-a-capture-that-paid-nobody.md)
- [RC3, RC4. A teller's answer at its timeout was short, or late](rc3-a-tellers-answer-at-its-timeout.md)
- [RQ2, R10, RQ3 and RQ4. Holds and refunds counted what was not paid](rq2-holds-and-refunds-count-too-much.md)
- [RV1. A rebuild said that nothing final was lost, though the store lacked final blocks](rv1-a-rebuild-over-a-gap.md)
- [RV10. A backup that lacked its roster passed as whole](rv10-a-backup-without-its-roster.md)
- [RV11. A restore credited a payment that had come back](rv11-a-restore-credited-a-return.md)
- [RV12. After a restore, the resend of a split paid a leg twice](rv12-a-resent-split-paid-a-leg-twice.md)
- [RV13: a false alarm of lost history, which a signature made true](rv13-a-false-alarm-of-lost-history.md)
- [RV14. A slow backup exited 0, passed its audit, and could not be restored](rv14-a-slow-backup-that-cannot-be-restored.md)
- [RV17, RV7, RV15. A rebuild trusted the folders that it found](rv17-rebuilt-members-with-no-store.md)
- [RV2. A restored ledger gave the backup's balances as those of any earlier time](rv2-balances-from-before-a-restore.md)
- [RV3 and CN5. On a restored ledger, an owner's resend was refused though it had paid](rv3-an-owners-resend-after-a-restore.md)
- [RV4. Once the treasury had a new owner, no backup restored with its owners](rv4-a-treasury-with-a-new-owner.md)
- [RV5: one damaged object hid all older history](rv5-one-damaged-object-hid-older-history.md)
- [RV6. A statement whose period began before a restore was cut with no sign](rv6-a-period-across-a-restore.md)
- [RV9. A restore's openings and freezes were refused until the tellers were back](rv9-a-restores-steps-out-of-order.md)
- [A read from the object store had no answer for 15 s](stored-reads-wait-out-their-patience.md)
- [SW1. A statement whose stay was pruned meanwhile was sent to the next home](sw1-a-pruned-stay-was-called-elsewhere.md)
- [TA1. A refund that waited through a rebuild was not counted](ta1-a-refund-behind-a-lost-one.md)
- [TA2: finality did not wait for `objects.wait_ms`](ta2-finality-did-not-wait-for-the-store.md)
- [TA3. A lost move ended a bucket's statements](ta3-a-lost-moves-epoch.md)
- [TB1. A period that had ended later gained lines](tb1-an-ended-period-gains-lines.md)
- [SS1. A sound shard that is down during another's last resort changes its newest ids](ss1-a-silent-shards-ids-change.md)
- [TB2. An order by nonce was told of an equal payment by key](tb2-an-order-is-told-of-a-payment-by-key.md)
- [TB5. A saved cursor skipped final payments after a rebuild](tb5-a-cursor-skipped-final-payments.md)
- [TB7. The console misread keys](tb7-the-console-misread-keys.md)
- [TC3. The steps after a restore left a payment with a deadline unpaid](tc3-a-lost-payment-past-its-deadline.md)
- [TD1. After a move, new refunds and reads needed the object store](td1-a-move-needs-the-store.md)
- [TD3. Reads at a slow object store stopped new refunds](td3-old-reads-hold-up-refunds.md)
- [TD4. A shard that was short of disk got no reads through a teller](td4-a-full-disk-sheds-reads.md)
- [TD5. A moved payer's old payment could not be refunded from a slow store](td5-a-search-drops-slow-answers.md)
- [TE3, TE4, TE5. More respelled references and names were paid twice](te3-more-respellings.md)
- [TE6. Python never got a page that took over 11 s](te6-a-slow-page-never-arrived.md)
- [TF1: with a retention, one dead member stopped payout files](tf1-a-dead-member-stopped-pruned-reads.md)
- [TF2: uploads fell ever further behind a slow store](tf2-uploads-fell-behind-a-slow-store.md)
- [TG5. A backup failed over a link of 500 kbit/s](tg5-no-backup-over-a-slow-link.md)
- [TH1, TH2, TH3. A start at `now` went by one machine's clock](th1-a-start-by-the-wrong-clock.md)
- [TH7, U44, OP3. Commands of earlier builds blamed the node](th7-old-commands-blame-the-node.md)
- [TH8. Calls that 249b0461 had paid were refused when they were resent](th8-keys-of-the-release-are-refused.md)
- [TH8b. Other accounts spoilt the resend of a refund whose leg could not be read](th8b-other-accounts-spoilt-a-resent-refund.md)
- [TH9, TH11. A move or a refill still flooded a slower link](th9-a-slower-link-is-still-flooded.md)
- [TI1. A teller of 249b0461 paid a listed key again after a restore](ti1-an-old-teller-after-a-restore.md)
- [TI2. A partial backup passed its audit, and could not be restored](ti2-a-partial-backup-could-not-be-restored.md)
- [TI3. The manual left a lost shard's keyed payments unpaid](ti3-resends-after-a-partial-backup.md)
- [TI5. No whole backup is made while the store is down, if keys have been evicted](ti5-no-whole-backup-without-the-store.md)
- [TJ4. Refunds of one leg went at one a second](tj4-refunds-waited-for-finality.md)
- [TK1, TL1. A key that was answered as cancelled then paid](tk1-a-cancelled-key-paid.md)
- [TK2. A payment that was answered as final and credited came back, because a closing overtook it](tk2-a-closing-overtook-a-lost-credit.md)
- [TK4. A closed account takes the leg of an exchange that had begun](tk4-a-closed-account-takes-an-exchanges-leg.md)
- [TK5. Repeated updates of one account stopped every credit of a channel](tk5-updates-of-one-account-stopped-a-channel.md)
- [TK6. A capture of a hold whose end was pruned got `not_kept`](tk6-a-pruned-hold-was-not-declined.md)
- [TL11. At a hung store, a resend with a short timeout always got 504](tl11-a-short-resend-at-a-hung-store.md)
- [TL2. TypeScript never got a page that took over 11 s](tl2-typescript-never-got-a-slow-page.md)
- [TL3. A captured hold could not be read while its payee's shard was down](tl3-a-captured-hold-needs-its-payee.md)
- [TL4. A hold whose capture came back counted as paid](tl4-a-returned-capture-counted-as-paid.md)
- [TL5 and TK3. The binding bit of an exchange's leg misled three readers](tl5-the-binding-bit-misled-readers.md)
- [TL6. A dismissed custodian's exchange paid one side](tl6-a-dismissed-custodians-exchange.md)
- [TL7. A reference of 32 digits was paid again once rounded](tl7-a-rounded-id-was-paid-again.md)
- [TL8, TL10. A follower did not wait at its start, and `?` fitted no schema](tl8-a-follower-does-not-wait-at-its-start.md)
- [TM1. A backup claimed keys that a signed loss had taken](tm1-a-backup-claimed-keys-that-it-lacked.md)
- [TM2. A partial backup lost a final block that the store had](tm2-a-partial-backup-lost-a-stored-block.md)
- [TM3. After a rebuild, an unchanged resend to a name got `key_reused`](tm3-a-resend-to-a-lost-name.md)
- [TM4, TM5, TM6. A partial backup trusted what the operator's folder said of the store](tm4-a-partial-backup-trusted-the-operators-folder.md)
- [TM7. The only shard's rebuild refused that shard's own key window](tm7-a-rebuild-refused-its-own-key-window.md)
- [TO1, TO2, TO3. A last backup needed more than the store](to1-a-last-backup-needed-more-than-the-store.md)
- [TO4, TO5. A slow link passed for a lost shard, and still failed whole backups](to4-a-slow-link-passed-for-a-lost-shard.md)
- [TO6. A last backup stopped silently at one lost anchor](to6-a-last-backup-stopped-at-a-lost-anchor.md)
- [TP3, TP4. The operator's copy of the roster was stale or missing](tp3-the-operators-roster-went-stale.md)
- [TP5, TP1 and TP2: blocks became final with no copy outside their committee](tp5-a-clock-opened-the-gate.md)
- [TQ3. Commands idled 3 s for each page that only one member keeps](tq3-three-seconds-a-page.md)
- [TQ5. A move over 500 kbit/s never ended (narrowed)](tq5-a-move-at-500-kbit.md)
- [TS1. A lookup of keys waited over 15 s for its turn](ts1-a-lookup-with-no-answer.md)
- [TT1: a damaged `accounts.bin` and a power cut stopped a shard](tt1-no-leader-without-the-first-accounts.md)
- [TT2, TY1. A machine that heard nobody took its excuse back](tt2-a-deaf-machine-lost-its-excuse.md)
- [TT3, TT6. At level 4 one clock still decided, beside two stopped or empty members](tt3-stopped-members-vote-for-one-clock.md)
- [TT7. `kedge admit` took a shard that ran an old build](tt7-admit-took-an-old-build.md)
- [TT8. After a rebuild, a statement gave a returned payment an id that named nothing](tt8-a-return-with-another-id.md)
- [TU1. Python could not wait for finality on a restored ledger](tu1-python-on-a-restored-ledger.md)
- [TU3. A cursor from a teller with a fast clock skipped events at another](tu3-a-cursor-forgets-its-age.md)
- [TU4. Python's wallet gave up beside a payout file](tu4-a-wallet-gave-up-beside-a-payout.md)
- [TU5. A name that became an ordinary one was funded again](tu5-a-padded-name-was-funded-again.md)
- [TU6. After a restore, the console called a paid key unused](tu6-the-console-called-an-old-key-unused.md)
- [TU7. A freeze that was called off was carried out after a restore](tu7-a-called-off-freeze-after-a-restore.md)
- [TU8. An exchange paid one side, when a rebuild lost its payee's opening](tu8-an-exchange-to-a-lost-opening.md)
- [TU9. The teller's clients dropped the cursor of a pruned statement](tu9-teller-clients-dropped-a-pruned-cursor.md)
- [TV2. A rolled ledger's store gave no last backup](tv2-no-last-backup-without-a-roster.md)
- [TV3: new disks for the main members dropped the deposits](tv3-new-main-disks-dropped-deposits.md)
- [TV4: a rebuild shortened the key window of a shard of 249b0461](tv4-a-rebuild-shortened-the-key-window.md)
- [TW1 to TW4. A restore trusted its list of lost payments too far](tw1-the-list-of-lost-payments-was-short.md)
- [TW2. A restore undid what only stopped members' logs and deposits had](tw2-a-restore-ignored-logs-and-deposits.md)
- [TW4. A lost old-keys.bin could not be made again](tw4-old-keys-could-not-be-made-again.md)
- [TW5. A relative path to the store led nowhere](tw5-a-relative-store-was-not-found.md)
- [TW6. A hung store held up a restore](tw6-a-hung-store-held-up-a-restore.md)
- [TW7. A damaged backup hid the freezes in the one before it](tw7-a-damaged-backup-hid-a-freeze.md)
- [TW8. The list of lost payments had no currency](tw8-the-list-of-lost-payments-had-no-currency.md)
- [TY2. A rebalance fetched each bucket twice](ty2-a-rebalance-fetched-each-bucket-twice.md)
- [TY3, TX1. Two stops that fixes brought in](ty3-starting-accounts-are-read-once.md)
- [TZ1. A silent main shard let a second bootstrap through](tz1-a-silent-main-shard-vouched.md)
- [TZ2. A restore ignored parity](tz2-a-restore-ignored-parity.md)
- [TZ3. Parity was not made again after a signed loss](tz3-parity-after-a-signed-loss.md)
- [U1: a slow store and five lost disks lost final payments](u1-a-slow-store-lost-final-payments.md)
- [U10. A restore forgot every idempotency key](u10-a-restore-forgot-keys.md)
- [U11. A leader with a slow clock changed a closed period](u11-a-slow-leader-changes-a-closed-period.md)
- [U12. A teller with a slow clock made holds that had already expired](u12-a-slow-teller-ends-holds.md)
- [U15, U35, U36. A wrong balance, and runs that did not end](u15-tries-on-a-starved-machine.md)
- [U17, TE1. Two signers are told of one payment](u17-two-signers-were-told-of-one-payment.md)
- [U18, U20. A 200 need not mean paid, and a bare cursor names no account](u18-u20-released-answers.md)
- [U19. An export showed a debtor as having money](u19-an-export-hides-debts.md)
- [U2. `kedge pay` exited 0 for a payment that a rebuild then lost](u2-commands-ended-before-finality.md)
- [U21. A shard that had not heard of a rebuild dealt a lost account's number](u21-a-lost-number-dealt-after-a-move.md)
- [U24 and K12. A restore undid freezes, new owners and payments that the store still had](u24-a-restore-undid-freezes.md)
- [U25. One custodian read, froze and closed another's accounts](u25-custodians-freeze-each-other.md)
- [U26. A node can use the tokens that it has seen, for ever](u26-a-node-can-use-its-callers-tokens.md)
- [U27. Another request with the same digest got a replay](u27-two-requests-with-one-digest.md)
- [U28. Callers with no token could fill a teller's connections](u28-strangers-fill-a-teller.md)
- [U29 and TA4. One payer took all of a shard's holds, and holds at once passed the limit](u29-one-payer-takes-all-holds.md)
- [U31. The operator's key cannot be replaced](u31-the-operators-key-cannot-be-replaced.md)
- [U32. An interrupted `kedge currency add` left the issuer's key an officer](u32-a-reserved-issuer-is-an-officer.md)
- [U33. A stolen node could raise the level](u33-a-stolen-node-raises-the-level.md)
- [U34, U38. One shard that could not answer stopped all the others](u34-one-dead-machine-stops-every-shard.md)
- [U34, K46, K76 to K80, U41. Stops that raised no alarm](u34-stops-without-an-alarm.md)
- [U39. A node that happened to restart migrated its folder for good](u39-a-node-migrates-unasked.md)
- [U4: a member with old damage was called healthy (narrowed)](u4-old-damage-was-called-healthy.md)
- [U40: a lost index came back too slowly on a busy disk](u40-a-lost-index-waited-for-syncs.md)
- [U41. The roster could fill with no warning](u41-the-roster-fills-in-silence.md)
- [U42. The program panicked where it could get no random bytes](u42-a-panic-without-dev.md)
- [U43, TB3, C5, C6. Readers from `now` skipped events, or stopped](u43-now-moves-on.md)
- [U49. A flood through one teller holds up a payer at another](u49-a-flood-at-another-teller.md)
- [U5: a member acknowledged into a covered folder](u5-a-swapped-folder-lost-a-payment.md)
- [U50. A backup saved nothing while any shard was down](u50-no-backup-during-an-outage.md)
- [U52. A rebalance stopped at a bucket that is too large to move](u52-a-rebalance-stops-at-a-large-bucket.md)
- [U6: a full disk kept no copy of overwritten orders (narrowed)](u6-a-full-disk-kept-no-overwritten-orders.md)
- [U65. No storm outlasted the key window, and two fast clocks shortened it](u65-two-fast-clocks-shorten-the-window.md)
- [U7: a layer that both checkpoints share could be wrong unseen](u7-a-shared-layer-was-damaged-unseen.md)
- [U76. A story's payment overtook the orders of its load](u76-a-story-overtook-its-load.md)
- [U8. Two members with a shorter key window had keys paid twice](u8-two-short-windows-pay-twice.md)
- [U9, U14, U37, U54. History was called gone while its keepers were silent](u9-silence-taken-for-pruning.md)
- [UA1, UA2. Reads of what only one member kept never ended](ua1-ua2-a-lone-keeper.md)
- [UA1b. A backup timed out on blocks that only one member kept](ua1b-a-backup-at-a-lone-keeper.md)
- [UA3. Newest first, a period that was kept was refused as pruned](ua3-a-kept-period-is-called-pruned.md)
- [UB1. The clients' `follow("now")` skipped events while a teller hung](ub1-a-follower-from-now-starts-late.md)
- [UB2. A relay that started before its `from` disabled the endpoint](ub2-a-future-start-disables-an-endpoint.md)
- [UB3. A line that a captured hold had paid got its whole file refused](ub3-a-captured-hold-had-its-file-refused.md)
- [UB4. An edited line of an import passed for a used account](ub4-an-edited-line-passed-for-a-used-account.md)
- [UB5. A currency's code needed the main shard](ub5-a-currencys-code-needed-the-main-shard.md)
- [UC1. An upgrade during an outage of the store left later payments at risk](uc1-an-upgrade-in-an-outage-of-the-store.md)
- [UC2. One member without `objects.url` let blocks become final with no copy](uc2-a-member-without-the-store-opened-the-gate.md)
- [UC3. Parity mended nothing while the store took no write](uc3-parity-needed-a-store-that-takes-writes.md)
- [UC4. A lost keyed payment was never made again if its account had a new owner since](uc4-a-keyed-payment-before-a-new-owner.md)
- [UC5. A thief's thaw cancelled a freeze at a restore](uc5-a-thaw-cancelled-a-freeze-at-a-restore.md)
- [UC6, UC7, UE6. The last resort could leave its loss unnoted at level 4](uc6-a-restart-forgot-the-suspension.md)
- [UC8. A repeated last backup left the stale one in place](uc8-a-repeated-backup-kept-the-stale-one.md)
- [UD1, UE7. A rebuild undid an appointment or a dismissal that had exited 0](ud1-a-dismissal-that-a-rebuild-undid.md)
- [UE1 to UE5. A last backup or a restore passed over what had survived](ue4-a-restore-passed-over-sound-disks.md)
- [UF1, UF3. Two new guards took silence for a good answer](uf1-silence-passed-for-an-answer.md)
- [UF2. A last backup stopped at a move whose source still ran](uf2-a-last-backup-stops-at-an-arrival.md)
- [UF4. A backup after a thief's thaw hid the freeze in the one before](uf4-a-later-backup-hid-a-freeze.md)
- [UF5. `kedge upgrade` took an empty mount point for a store with every block](uf5-an-empty-mount-point-passed-for-a-store.md)
- [UG1. A line that a capture had paid was paid again once its reference was respelled](ug1-captured-line-paid-again-when-respelled.md)
- [UG2. A capture with a reference of its own got the file of its hold's line refused](ug2-capture-with-a-reference-refused-its-file.md)
- [UG3. A start from now skipped events, needed every shard, or was refused](ug3-a-late-follower-needs-every-shard.md)
- [UG4. `kedge events --from now --follow` skipped events after a slow start](ug4-the-events-command-starts-late.md)
- [UH1. A write from a bucket that has moved answers 5 s after its timeout (open)](uh1-a-write-after-a-move-outlasts-its-timeout.md)
- [UH2. A plain transfer from a till was credited to a closed account](uh2-a-closed-account-was-paid-from-a-till.md)
- [UH3. A dealer's payment into a till could be refunded](uh3-a-dealers-payment-into-a-till-was-refunded.md)
- [UH4. A read of a key said `replayed: true`](uh4-a-read-said-replayed.md)
- [UH5. A kept period with no lines came without `brought_forward`](uh5-an-empty-period-lacked-its-balance.md)
- [UI1. A relay that was killed while it saved forgot how far its other accounts were](ui1-a-killed-relay-forgot-how-far-it-was.md)
- [UI2. A respelled line was paid while its hold was open](ui2-respelled-line-paid-while-its-hold-was-open.md)
- [UI3. One capture was reported as the payment of two lines](ui3-one-capture-counted-for-two-lines.md)
- [UJ1, UJ2, UJ3. Backups were compared as wholes](uj1-backups-were-compared-as-wholes.md)
- [UJ4. A suspension that was over came back at a restart](uj4-a-suspension-that-was-over.md)
- [UJ5. No last backup could be made once a new shard was lost](uj5-no-last-backup-after-a-new-shard-was-lost.md)
- [UJ6. One damaged checkpoint hid four sound disks from a last backup](uj6-one-damaged-checkpoint-hid-four-sound-disks.md)
- [UL1. A test read a member's status too soon after its restart](ul1-a-status-read-too-soon-after-a-restart.md)
- [UL2. A test killed the processes of other tests](ul2-a-test-killed-other-tests-processes.md)
- [UM1. A damaged backup stopped the last backup](um1-a-damaged-backup-stopped-the-last-one.md)
- [UM2. An outage within the switch to level 4 can still leave a gap](um2-a-gap-from-an-outage-within-the-switch.md)
- [UN1. A follower threw its first page away, and skipped events](un1-a-follower-threw-its-first-page-away.md)
- [UN2. A late reader needed a shard for the time](un2-a-late-reader-needed-a-shard-for-the-time.md)
- [UN3. Two lines that were both paid were refused as one payment](un3-two-paid-lines-were-refused-as-one-payment.md)
- [UN4. A shard's wrong clock moved `now`](un4-a-wrong-clock-moved-now.md)
- [UO1. With one member paused after a move, a write and all its resends got `unknown`](uo1-one-paused-member-after-a-move-gave-unknown.md)
- [UO2. A refund's cancelled or reused key gets 503 while the leg's shard is down (open)](uo2-a-refunds-cancelled-key-needs-the-legs-shard.md)
- [UQ1. Some damage to an earlier backup was not named](uq1-some-damage-to-an-earlier-backup-is-not-named.md)
- [UQ2. Two lines that are both paid were refused as one payment](uq2-two-paid-lines-are-still-refused.md)
- [US1. A checkpoint was built on a parent that had been replaced](us1-a-checkpoint-built-on-a-replaced-parent.md)
- [US2. A long audit passed for a livelock](us2-an-audit-passed-for-a-livelock.md)
- [VF1. A lie in the keyed check changed the wrong payment](vf1-a-lie-that-changed-the-wrong-payment.md)
- [VF2. `kedge dev` gave up on a slow first switch of level](vf2-dev-gave-up-on-a-slow-switch.md)
- [W33 and TN1. Refunds that a payee signed added up to more than their leg](w33-refunds-beyond-their-leg.md)

## Bugs of 4a168be5

These were found in that release, or in the work that followed it. Each file says how its bug ended, and [the known issues](../../docs/reference/known-issues.md) list what is still open.

- [A declined entry's leg was said to have no such payee](a-returned-leg-had-no-such-payee.md)
- [B22, B64 and D69. Three promises that broke on a starved machine](b22-b64-d69-three-promises-of-time.md)
- [CG1 and D142. Two wrong answers about entries that travel](cg1-a-carried-legs-id-was-guessed.md)
- [FH2. On a slow disk, a member stayed "filling history"](fh2-old-blocks-never-had-their-turn.md)
- [LV1. Level 5 grew after it was released](lv1-level-5-grew-after-its-release.md)
- [RK1. A restored key had another entry's decision](rk1-a-restored-key-had-an-older-decision.md)
- [SU14. A large call was never paid over a slow link from its teller](su14-a-slow-upload.md)
- [U16. A program that paid with no key paid twice after a crash](u16-a-payment-with-no-key.md)
- [X10. A last backup lacked final payments, and did not say so](x10-a-short-backup-did-not-say-so.md)
- [X11. Two ledgers from one backup both paid](x11-two-ledgers-from-one-backup.md)
- [X13. Two senders of one unsalted order are both told of it](x13-two-senders-of-one-unsalted-order.md)
- [X24 and X25. Two tests failed by chance](x25-a-test-counted-questions-about-the-roster.md)
- [X3, X8. Reads of a period looked whole when they were not](x3-x8-reads-of-a-period-that-looked-whole.md)
- [X6. A paid key was called cancelled behind a proxy](x6-a-paid-key-was-cancelled-by-path.md)
- [YA1, YA2. After a rebuild, a lost entry's id refunded another entry](ya2-a-lost-id-refunded-another-entry.md)
- [YA3, YA4, YB5, YB8. A key that was used again rewrote an old entry](ya3-a-reused-key-rewrote-an-entry.md)
- [YA5. A debtor's past funds were called its balance](ya5-a-debtors-past-funds-were-called-its-balance.md)
- [YB1, YB2. Python and the console did not know an entry's records](yb1-readers-did-not-know-travelling-legs.md)
- [YB3. A burst left Python's process without descriptors](yb3-a-burst-left-python-without-files.md)
- [YB4. A running Python client learned of no spare](yb4-a-running-client-learned-of-no-spare.md)
- [YB6. A float still lent just after debts were allowed](yb6-a-float-lent-after-debts-were-allowed.md)
- [OU11, YB7. A closed account borrowed](yb7-a-closed-account-was-lent-to.md)
- [YC1. A restore gave back an opt-in, and a limit that had been lowered](yc1-a-restore-gave-rights-back.md)
- [YC3. A whole backup lacked an entry that was acknowledged before it began](yc3-a-backup-lacked-an-acknowledged-entry.md)
- [YC4. After a partial restore, a new customer's entry paid its sponsor's leg twice](yc4-a-new-customers-entry-paid-twice.md)
- [YC5. An export lacked ceilings, opt-ins and the right to make money](yc5-an-export-lacked-terms.md)
- [YE1 to YE3. A key got another call's outcome](ye1-a-key-got-another-calls-outcome.md)
- [YE3. A notice lapsed before its key](ye3-a-notice-lapsed-before-its-key.md)
- [YE4, YE5. A payroll was called paid, and a paid line was paid by another payer](ye4-a-payroll-was-called-paid.md)
- [YE6. A payout file could not be paid while the object store was down](ye6-a-payout-file-needed-the-store.md)
- [YF1 and YF2. Two finds in the fixes of restores](yf1-four-finds-in-the-fixes-of-restores.md)
- [YF3. After a partial restore, new sweeps were refused as lost for good](yf3-new-sweeps-were-refused-as-lost.md)
- [YF4. A restore undid an entry from before the time that it printed](yf4-an-undone-entry-was-older-than-the-printed-time.md)
- [YF5. After a restore, an old refund's key had no effect](yf5-an-old-refund-had-no-effect.md)
- [YG1 to YG4. Four finds in the fixes of payout files and periods](yg1-four-finds-in-labels-and-periods.md)
- [YG5. A payee's capture with a shared key needed the object store](yg5-a-shared-key-needed-the-store.md)
- [YH1. A second restore refused new sweeps again](yh1-a-second-restore-refused-new-sweeps.md)
- [YH2 and YH3. Two faults in how restored ledgers find each other](yh2-notes-of-other-restored-ledgers.md)
- [ZC1. Silence made a main member healthy without its deposits](zc1-silence-made-a-main-member-healthy.md)
- [ZC2, ZW1, ZW2. Repeats kept slow links full after their cause had gone](zc2-zw1-zw2-repeats-flooded-slow-links.md)
- [ZE1, ZF1. A final `returned` became `credited` after a rebuild, and the other way round](ze1-zf1-a-final-outcome-changed.md)
- [ZE11, ZO3, SU2, OU13, ZE10. A hold that had changed could not be read](ze11-a-changed-hold-could-not-be-read.md)
- [ZE16, ZK5, SU5, OU3, ZK2. An unpaid bill was called paid](ze16-an-unpaid-bill-was-called-paid.md)
- [ZE2, ZE3, ZF7. A leg of 500 had 1,000 refunded across a rebuild](ze2-ze3-zf7-refunds-across-a-rebuild.md)
- [ZE4, SU1, OU1, SU11, ZE15. An entry was made in part, or got 402 while steps stood](ze4-an-entry-was-made-in-part.md)
- [ZE5, ZK3, SU4, OU4, SU8, ZR1, SU13, SU16. Events and answers misread an entry](ze5-events-named-the-wrong-legs.md)
- [ZE7, SU6, ZR3. A capture of a live hold got `expired`](ze7-a-capture-of-a-live-hold-expired.md)
- [ZF11 and X18. `bootstrap` took silence for a stopped ledger](zf11-a-mark-in-an-old-copy-of-the-store.md)
- [ZF2 and ZF12. A payout line was paid twice across a rebuild](zf2-a-line-was-sent-in-sight-of-a-lost-release.md)
- [ZF3. A run paid all its equal lines, and reported some as declined](zf3-paid-lines-were-reported-as-declined.md)
- [ZF4. A payment to a till hid who had lent](zf4-a-payment-to-a-till-hid-the-lender.md)
- [ZF5. The example marketplace's 409 was not its last word](zf5-the-marketplaces-409-was-not-its-last-word.md)
- [ZF6, SU17, SU10, ZE14, ZS2. An entry lacked the guards of the calls that its steps stand for](zf6-su17-su10-an-entry-lacked-its-steps-guards.md)
- [ZF8. After a restore, the resend of an entry paid more than the entry had](zf8-a-resent-sweep-paid-more.md)
- [ZF9, ZF10. A free key got `key_reused`, and a live hold got 404](zf9-zf10-a-call-went-on-at-a-rebuilt-committee.md)
- [ZK1, ZK7, CN22b, ZK4 and X9. A payout line was paid again after its file changed](zk1-a-respelled-line-was-paid-again.md)
- [ZK6. `kedge follow --from` skipped final records after a rebuild](zk6-follow-skipped-final-records.md)
- [ZK8, OU2. A payee's key that had paid was called cancelled](zk8-a-payees-paid-key-was-cancelled.md)
- [ZL1, SU9. A payee got 403 for its own hold](zl1-a-payee-got-403-for-a-timeout.md)
- [ZL2, ZE13. A large entry's answer did not decode](zl2-a-large-answer-did-not-decode.md)
- [ZL4. Resends of forwarded or returned payments never ended](zl4-resends-of-forwarded-payments.md)
- [ZO1 and YC2. After a restore, a key that had paid nobody was called carried out](zo1-an-unpaid-key-was-called-carried-out.md)
- [ZO2. A payee's capture was paid twice after a restore](zo2-a-payees-capture-was-paid-twice.md)
- [ZO5. After a restore, an import exited 0 and left customers with nothing](zo5-an-import-left-customers-unfunded.md)
- [ZO6. After a partial backup, the manual's resends reached further back than the list of keys](zo6-resends-reached-past-the-keys.md)
- [ZO8. After a signed loss, a resent hold or entry got 504 at every try](zo8-a-resend-was-unknown-for-ever.md)
- [ZR4, ZR7, ZE6. A refund got another leg's answer, or none](zr4-a-refund-got-another-legs-answer.md)
- [ZU3. Two rebalances undid each other, and one exited 0 with its shard full](zu3-two-rebalances-undid-each-other.md)
- [ZU5, OU12. Some readers did not take a sub-account's name](zu5-ou12-names-that-only-some-readers-took.md)
- [ZU6. A first dealt number that left no room was signed, for good](zu6-a-first-dealt-number-with-no-room.md)
- [ZW4. A store behind a slow link never caught up after an outage](zw4-a-store-on-a-slow-link.md)
