# TH7, U44, OP3. Commands of earlier builds blamed the node

**OP3 is still open.**

## How it showed

**Found by** independent tests of upgrades.

At level 4, `backup`, `audit` and `export` of 249b0461 said that a node's reply did not pass its checks (TH7). Those of 9ce1192c did so once the ledger had a teller (U44). After the first new kind of amendment, a client of 9ce1192c could not find added shards (OP3).

## Cause

They cannot decode the newer books, accounts or roster.

## Fix

Kedge's own client names its highest level in each call. A node refuses an earlier one a download that it could not decode, and says that the program is too old. The commands still fail, so TH7's script still reports them.

## What is left

Refusing the roster in the same way was built for OP3, and taken out. The old `kedge pay` asks for it in the background, drops the error, and still says `no address is known`. It also refused other programs that use tonic. Having `kedge retention` and its like refuse while such clients call was not built. A cluster file that lists the added shards needs no roster.

## Cost

A program of one's own that uses tonic and sends no `kedge-level` is taken for 9ce1192c when it downloads a snapshot. It must send `kedge-level: 4`.

## Tests

`an_earlier_build_is_told_that_it_cannot_read_the_books`
