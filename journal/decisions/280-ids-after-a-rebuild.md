# 280. Transfers' ids after a rebuild

A transfer's id was its payer and nonce, and a rebuilt committee must use lost nonces again. So a refund of the lost `4-1` [repaid the payer's next payment](266-review-of-tills-and-changed-tests.md).

| Option | Why, or why not |
|---|---|
| Add a hash of the terms to every id | The payer's next payment often has the same terms. A key's row does not have them either. |
| Add a hash of the key to every id | A statement's line has no key, so it would show another id than the answer did. Every stored id would differ from its event's and its resend's, on ledgers that never had a rebuild. |
| **Mark only what a rebuilt committee writes** | Built. No id that was given out changes, and a ledger with no rebuild has none of the new form. |

The first two were only reasoned. The last needs every reader to know where each rebuild began, so the rebuild puts that in the roster. Five new keys do not show it, since an operator may replace those under load.
It is a `Loss` with an empty range. A new clause would have needed a new level, and a ledger below that level would have kept the bug.

A reader's roster must not be older than the record.

| Reader | How it knows |
|---|---|
| An answer by key | Two members gave `rebuilds`, which is now that amendment's edition. A block that is lost while the call waits keeps its own id. |
| A read or refund by id, a statement | The record was anchored before the roster was read, or a member of its shard is asked for its edition. Asking the main shard would make reads need it. |
| Events | They read the roster whenever a cut shows a new one. |

## On real processes

A payment of 5 was lost as `4-1`, and the payer then paid 777. With 17a45b4b, a refund of `4-1` paid 777 back. Now it is `not_found`, and the 777 is `4-1-e9`. A second rebuild lost `4-2-e9`, with the same result. Ids stayed good when the bucket moved. The nodes were of 17a45b4b in both runs.

## What is left

- **A payer that moves to another shard before its lost nonces are used again gets the lost ids there.** A review showed the wrong refund that way, which the trial above missed by paying first. The mark must follow the bucket. That takes the rebuilt shard's set of buckets and every other shard's height, which need a new clause and so a new level. Marking all of another shard's later blocks would change ids that it has just given out. Reading both from the cut at the rebuild would fail once that is pruned.
- A rebuild that 17a45b4b made has no amendment, so its lost ids stay ambiguous. Tellers of that build also ignore the amendment.
- A teller reads the roster every 5 s. Until it has read that of the rebuild, it takes one member's word for the edition.
- A statement with credits from a rebuilt shard needs that shard to be up. Looking up each debit took a page of 1,000 lines from 16-38 ms to 740-1,220 ms at a load of 240. Now only the first and last are (35-71 ms), unless the page spans the rebuild or the account has moved.
