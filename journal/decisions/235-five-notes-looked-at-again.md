# 235. Wrong answers that had been left as notes

## `kedge pay --wait acknowledged`

At 9ce1192c, D89 said that exit 0 is only for a payment that is credited or will be. [222](222-races-with-closing-and-rekeying.md) narrowed that, because a payee can be closed until the money arrives.
Every wait now goes on until the credit, for any payee but a trial account. Across shards that costs a second or two, and exit 5 while the main shard is down. A stream has up to 4,096 such payments waiting.

For trial accounts, 9ce1192c also exits 0 while the payee's shard is stopped. Only that shard knows whether the payee is closed, so both cannot hold. Trials keep their exit code, and the help says so.

## A longer block interval shortened the key window

| Option | Why, or why not |
|---|---|
| Count by the default interval | Going from 100 ms to 500 would still shorten it. |
| Keep the largest count on the disk | An empty member has none. |
| Go by the clock alone | One wrong clock would have keys forgotten. |
| **A block leaves only when the count and the clock agree** | Built. The index has the blocks' times, and is asked once a second. |

## A plain feed had other currencies' cancellations

A new kind of record would change blocks that are already written. The gateway asks for the accounts' currencies instead, as it does for statements. That is one more read for a page that has a cancellation.

## An opening at or above `accounts.first_dealt`

The note was out of date. Tellers and imports name every account that they open, and an opening that meets a named account is answered `taken`. A test now says so.

## A used key was refused for its payee

A run of the keyed check broke B26 once in 10,781 times. A signer's lookup may be behind, which screening makes up for. But a refusal for a payee is never screened, so the teller now reads the key linearizably before it refuses.

## What no program can know

- **`1,2,1250,4999`.** These are also the bytes of 1,250 for invoice 4999, as a spreadsheet saves it. Refusing one refuses the other.
- **A public key as a secret.** One in 16 secrets from 9ce1192c is a valid public key too. A file is now refused if its secret is in a `*.key` file beside it, which no good input meets. Without that, the 32 bytes cannot tell.
- **A second bootstrap.** Every byte that any program can read is as before the first, and the operator says that it never started. [096](096-a-second-bootstrap.md) stands.
- **`transfer_for` after a restore.** It refuses, which is right: a backup has no references, so any of them may have been paid. [RE34](../bugs/re34-an-unknown-end-took-the-funds.md) has two histories that no record tells apart.
