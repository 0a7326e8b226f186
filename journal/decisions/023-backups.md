# 023. Backups

## The problem

A committee survives two lost disks. With three, or with a stolen operator's key, there was nothing to
go back to. The obvious remedy is worse than none: the simulator's
`the_oracle_notices_an_acknowledgement_that_is_rolled_back` shows how little it takes for old disks to
lose a payment, and copies of disks from different moments are no consistent cut. A credit could be in
one copy and its debit in none.

## What is copied

| | consistent | can be checked | size, for 2 million accounts |
|---|---|---|---|
| each node's disk | no | by starting it | 1.2 GB for 25 nodes after seconds of load, and growing for ever |
| every archive, up to one anchored height | yes | by replaying all of it | grows for ever |
| accounts and receipts in flight, at one anchored height | yes | against the anchored roots | 112 MB |

Only the last was built. `kedge audit` already read exactly that, and checked it with the genesis alone.
So the audit was given a source: a backup is an audit that writes down what it reads, and a restore is
the same audit of those files. There is no second checker to disagree with the first, and no checksum.
When buckets learned to move, the audit needed their accounts, and the compiler made backups hold them too.

The price is that history is not kept.

## The same ledger, or a new one

Resuming the old ledger at that height would sign a second, different block after it. Evidence of both
would be valid for ever, and a signed order that was lost could be replayed by anybody who had seen it.
That breaks P3 silently. A new ledger breaks it aloud: it has a new id, which every signature covers, and
new keys and a new authority as well, so a restore is also the remedy for stolen ones.

A genesis has no channels, so receipts in flight are settled as the ledger would have settled them. One
that is already on its way back goes to the payer, even if the payee has been opened since.

Nonces are kept. Starting them at 0 would be safe from replay, but a client's records name payments by
payer and nonce, and a nonce that is kept tells it exactly which of them survived.

## Figures

With `kedge dev --shards 4 --accounts 2000000` under `peak` at 8,000 a second, `kedge backup` took 1.7 s
and caught 1,848 receipts in flight. `kedge restore` took 3.0 s, and holds every account in memory. We
have not tried 40 million.

No payment failed. Over ten seconds, acknowledgement p99 was 29 ms without a backup and 32 ms with one, and
credit p99 2.9 and 4.5 s. The machine was overloaded with other work, more so in the second run, so that
does not tell what a backup costs the waits.

## What we got wrong

We took it that keeping nonces was only a wider file of starting accounts. But every member assumed that
a used nonce has a record somewhere, and sent the client to a colleague, for ever. It is now answered
"used, and its outcome no longer kept", once every home of the account has searched a whole history.

`kedge pay --file` made the same assumption, and there it would have cost money: it tells what has been
paid from the payer's statement, which a restore empties. It now counts the orders that it cannot see,
and refuses until it is told that the file has been checked.
