# 490. Trying to break the answers

Somebody who wrote none of the fixes of 450 to 483 tried them on real processes, and read the tests that they changed.

## What broke

| Steps | Wrong result | Now |
|---|---|---|
| A line has two lenders, and the caller names one, or two raises race. | One lender got the other's money. | [491](491-a-repayment-names-its-share.md) |
| A teller of 1858dafc outlives the switch, and a refund is resent to it. | 400 and `refused`, though the refund had been made. Nodes refused its read of the roster as malformed. | The refusal is one that it gives as 503. An old command says that it is too old only at its timeout. |
| An exchange is delayed on its way to a shard whose clocks are slow, and its payee is closed. | The exchange is still alive when the closing's four seconds are over. By the code, a slow shard of the payee's also made the closing look old, which skips that wait. | The wait also lasts until every shard's clocks have reached the teller's time. Tellers that disagree, and clocks that step back, were not covered by this, so [515](515-a-fence-for-exchanges.md) replaced it. |
| A payout's reference is `12 a`, and comes back as `12:00 AM`. | It was paid twice. That respelling was made by hand, after Excel's rule for times. LibreOffice keeps the text. | It is a value, and needs a run. |

For the closing, leaders could have put off any exchange whose deadline is too far ahead. That stops all exchanges on a slow shard, and still lets one in that is delayed by just the clocks' error. `1d2`, `001-2027` and `2027-001` were tried as values too, but LibreOffice keeps them, and so they stay text.

## What held

| Trial | What was checked |
|---|---|
| Ten wallets send every kind of call to three tellers, with short timeouts, copies and cancellations. Buckets move, and tellers are killed and paused. One run rolls a real 1858dafc ledger and switches it, with an old teller left running. Another kills, pauses, wipes and cuts off leaders. | Some order of the calls explains every answer and balance. No 200 is of unpaid money, and no 402 of paid money. Late resends replay. Followers from `now` get an unbroken tail that has their next payment. |
| Payout files of 150 lines, most of them equal, are shuffled, respelled, killed and run side by side. Exchanges stream at accounts that are being closed. Periods are read. Buckets move, and leaders stop, or three to five members restart with slow clocks. | Each payee has its exact sum. No closed account gains. No period changes. These runs had only about 30 exchanges each. |
| A payment by name, a split of 64, a hold, a loan, a sweep, a cancellation and a run are resent during an outage of the store, after a rebuild, after a move and after a restore. | They replay, and saved cursors and a closed period stay as they were. After the restore, each resend and cursor is refused. |

The first runs of the wallets complained wrongly, because their model was of an older release.

Not tried: pruning under load, blocks that are evicted while the store is down, proxies other than nginx, and a relay under faults.

## The changed tests

They were read against 1858dafc. Only those that were made stricter were run.

| Tests | Verdict |
|---|---|
| A teller's stream from `now` | Looser than [470](470-now-is-a-cursor.md) needs. With no stall, a teller that said 200 before it had its cursor would have passed. The stall is back, and no 200 may come during it. |
| Python's, TypeScript's and the command's followers from `now` | As strict as 470 allows. Each shows that the start returns only with a cursor, or fails. What becomes final before it returns is no longer promised, so UN1's first account cannot pass. |
| The tests of counting back, of `teller_` cursors and of a relay's file's time | Their code is gone. A saved cursor of either old form still has a test, and a relay that loses its cursor has a new one. |
| A refund while a former home is down | It had dropped the first of its two refunds. That is checked again. |
| A refund after a pruned one | Sound. It runs both histories, and allows no guess in either. |
| The comparisons of debits and short digests | Stricter. Where they allowed a guess, `rows.rs` demands a refusal or the block. A short row still cannot tell a crafted pair of refunds, which pay the same. |
| Statuses of returned, cancelled and partly returned writes | Stricter. The keyed review now checks the code of every write and batch item. |
| Payout spellings | Stricter for values, since any edit in a run is held back. As strict for text. |
| A stream to a silent shard | Its load is larger. Its payee that does not exist, and the limit on inquiries, went with the code that asked. |
| Python's second signers | Stricter. They had asserted the bug. |
| The simulator's oracle | A record may now match an earlier piece, but only if another entry gave its time, which 471 needs. `NotYet` is allowed for any read of a period, so the oracle alone would not see a period that never closes. The scenarios in `clocks.rs` would. |
