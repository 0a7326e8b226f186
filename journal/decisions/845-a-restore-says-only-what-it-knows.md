# 845. A restore says only what it knows of a key

[Decision 830](830-a-restored-key-has-an-effect.md) left four guesses, and testers met two of them. The options were reasoned, and only the chosen ones were built.

## A sweep that may be a lost one

A lost shard's keys are gone, so a teller cannot tell the resend of its sweep from a new sweep. It refused both until the payer had passed the lost nonce. The wrong guess was that resends take as many nonces as their originals: returned requests took nonces, and are not sent again ([YF3](../bugs/yf3-new-sweeps-were-refused-as-lost.md)).

| Option | Why, or why not |
|---|---|
| Wait only for as many nonces as the restore has seen payments | It always ends, but too early if the payer first resends payments that never left its shard. |
| End once the statement has the last lost amount | Two lost payments can have one amount, and a payer that advanced money pays less. |
| Refuse every sweep until the operator says that resends are over | It is the only complete one. But it stops every custodian's sweeps after any restore, to guard a caller who ignores the manual. |
| **End once the statement has as many payments with those terms as were lost** | It ends when the manual has been followed, whatever was left out. |

A lost payment may never be made again. So the refusal also gives way to a key with the new ledger's prefix, which it names, and to `accept-restore --forget-unlisted-keys`. Both already meant "this key is not an old one". A payment that only passed through the lost shard, or came back, no longer counts as lost.

Until its payer passes the lost nonce, such a sweep reads the start of the payer's statement. No other call does.

### No teller can refuse a lost sweep that nothing shows

In one history a caller sweeps between two accounts of a shard, which is then lost with no store. In another, it sends that request for the first time after the restore. The backup, the new ledger and the request are the same in both. The first must be refused, and the second paid. Only the caller can tell them apart, and the manual has it send fixed amounts. That is the rest of ZF8, and `test_a_lost_sweep_that_nothing_shows_takes_no_later_money` is expected to fail.

## The time from which callers resend

A backup's time was that of the first record which it lacks. But a restore also gives back money that the backup has in flight, however long ago that set out ([YF4](../bugs/yf4-an-undone-entry-was-older-than-the-printed-time.md)). So the time of a partial backup, or of one with `--at`, now goes back to the origin of each such entry, and to the block of each such payment. The lists of keys go back with it.

One minute of the five-minute margin may go on that. Without it, any payment in flight would put a partial backup's time just before that of the earlier backup which it builds on. That one's keys would then count as too few, and tellers would take only prefixed keys.

A plain backup is unchanged, since it waits for the decisions of all earlier entries, and every shard runs.

## A key that was used twice

The use that was likelier carried out counted, so a caller could hear `paid` of a declined request (RK1).

| Option | Why, or why not |
|---|---|
| The newest use counts | An index and a block give a key two hashes, which only a teller can join, and it has no heights. Blocks of two shards have no order either. |
| **Say what is true of both** | Two uses that ran are `carried_out`, and any other disagreement is `unknown`. The manual sends the caller to a statement for both. |

Two entries that travelled from one shard have an order, and the later still counts, as it did in the old ledger.

## A return that no list has

Decision 830 feared for a payer whose bucket had moved. Reading shows that case safe: the key is `paid` only if a list has the bucket's arrival, and so all that followed. The same mistake was real for an entry's leg, which comes back on other shards than the one that decided it. An idle shard's window is far longer than a busy one's, so its list could have the entry while the others' had passed the return.

Such a leg's row now follows a note with its time. It is `paid` only if every list goes back that far, which holds from the printed time on. Older ones are `carried_out`. It costs 33 bytes in a backup for each such entry.
