# 351. A closed account takes an exchange's receipt

**Problem.** "Both sides or neither" and "a closed account receives nothing" cannot both hold across shards without two-phase commit ([281](281-events-on-two-members-word.md)). Breaking the first gives money away. Breaking the second credits an account with what it was promised while it was open.

| Option | Why, or why not |
|---|---|
| Close in two steps, and wait for receipts in flight | A closing would need every shard, and a timer for calls that have looked but not yet written. |
| A new kind of receipt | Bundles are made from records, so it needs a new record too. Every reader that matches on `Sent` would pass over it in silence. |
| **One spare bit of the transfer** | It travels through forwards, backups and the index with no new format. |

Only the last was built. At first the gRPC form of a record dropped the bit, so a teller did not recognise a leg's credit. It has a field now.

**Who may bind.** The ledger has no notion of an exchange, and any signer can mark a digest. So the bit goes by facts: a till pays one of the legs, and the lane has the right to freeze, with which it could reopen the payee anyway. Without that right, the request must be two payments in two currencies ([TL6](../bugs/tl6-a-dismissed-custodians-exchange.md)). An order that has the bit does not decode.
