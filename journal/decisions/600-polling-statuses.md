# 600. A check that polls statuses, and a model of entries

## The problem

Status checks moved to ranges of receipts, reads to rounds on appends, and tellers to framed links and their own path for HTTP/2. Each could give an answer that is wrong for a few milliseconds. The keyed check reads a payment's status about once, over HTTP/1.1 only, so it would have passed all of them without touching the new HTTP path.

## The design

`testing.review.statuses` gives each caller accounts of its own, and one payment at a time. A balance then says exactly which payments have arrived, and the judge needs no feed. Each caller polls the status and the balances at three tellers until its payment has ended. Three in ten race a closing of the payee, since a false `credited` is otherwise true a moment later.

| Question | Options | Choice |
|---|---|---|
| HTTP/2 from Python | A new library, a client by hand, or a proxy | HAProxy. It needs no new Python package, puts several callers' tokens on one connection, and gives the keyed check HTTP/2 with one flag. It is set never to retry. |
| Entries | Judge from the feeds, or predict | A model of 100 lines, from the guide. Each caller is alone with its accounts, so every answer has one right value. |
| What a rebuild excuses | All answers near it, or only what can be lost | Calls that were open while blocks could be lost, and lost credits until a bucket has left the new shard. A final debit that was called credited is never excused. |

Six lies are put into each record, and all must be caught. No bug was planted in the product, so the check's power against a real early credit is argued and not shown.

## What was found

| Find | Kind | How |
|---|---|---|
| A teller that stalled between reading a loan and its tills repaid a lender twice, in 6 of 30 tries | Money to the wrong account | Reading [491](491-a-repayment-names-its-share.md), then one pause. Fixed, and 0 of 30 since. |
| A borrower that had lent within its own bucket was taken for its own lender | A false refusal | Reading. Fixed. |
| A line cannot be repaid once borrower and lender have a new custodian, since the till keeps its old owner | A refusal | Tried for another reason. Open as OC1, and rekeying the till mends it. |
| `rebalance --by-load` counted lanes' lines, and so left a shard at 1.5 times the mean under keyed load | A missed promise | The trial computes the load from its own trace. By nonce it gave 1.09. Fixed, and 1.05 since. |
| A hold's expiry put a record with no `kind` into the feed at level 2 | A malformed answer | The keyed check's judge crashed on it. |

The new mechanisms gave no wrong status or balance. A whole run judges about 17,000 statuses, 16,000 balances and 900 entries. The machine's load average was 50 to 220 on 32 cores, so nothing about time was judged.

These checks have cheap proofs, which are never streamed. One run with proofs of a second had streamed ones, on two shards at 1,000 payments a second. It burnt 1,575 ms a block in calm and 1,506 with paused provers and moves, copies included, and every balance was right.

## Wrong guesses

- I expected a second custodian's till to hide a repayment from the first's. A till's name has only its source and bucket, so there is no second till.
- Racing changes of a limit from four threads overpaid nobody in 12 lines. The bug needed a pause at one place, which only reading found.
- Three alarms were the check's own. A rebuilt shard makes lost credits again only after it serves. A 504 can show what its teller learned before the loss. A hold that is captured in part and then set to zero is `released`, though it has paid.
- The first trial of revoked tokens saw no answer at all, because one read that hung held up each thread's later payments. Each kind of call now has its own thread.
