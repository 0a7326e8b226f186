# 167. An import is made safe by ownership, and not by keys

An import must pay each opening balance once, after a crash, with an edited file, years later, and on a restored ledger.

| Option | Why, or why not |
|---|---|
| A keyed payment from the issuer for each line | Every key lands on the issuer's shard. Keys are forgotten by pruning and by a restore. |
| Plain orders from one account in each bucket, with the line's rank as nonce | An edited file changes the ranks, so a line is paid twice or never. |
| A new kind of input that opens and funds an account | The fewest steps. But it lets the operator move money that it does not own, and adds a hashed format. Not built. |
| **Open the account for a key of the importer's. Then, in one request, pay it and rekey it to its owner** | Built. The second request is void once it has run, since its signer no longer owns the account. No rule changed. |

The account's owner is the only record of progress, so two runs can race. The file is sorted by bucket on disk, which also finds a repeated name without a set in memory.

That was first thought to be the whole rule. But an owner can rekey its account to the importer's public key, and would be funded again by the next run.
So an account counts as waiting only if it has taken no nonce, and has no money or a whole statement with no opening balance. That check is the command's, so it left one gap:
with two runs at once, an owner that rekeys between one's funding and the other's. [222](222-races-with-closing-and-rekeying.md) closes it, after the runs below.

A request debits only its own bucket, so the issuer fills a till in each. A crash can fill one twice. Every run ends by sweeping all tills back.

## Speed

`scripts/import_file.py`: a million lines, two shards, proofs of 1 s, and the optimised debug build. The 32-core machine had a load average of 55 from other work.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| First import | 46 s | 21 s | 41 s |
| Again | 3.0 s | 2.8 s | 3.3 s |
| Memory | 235 MiB | 250 MiB | 209 MiB |

250,000 lines took 250 MiB too. One run at a load average that rose to 74 took **144 s.** The command used 18 s of CPU then, and each member 15 s besides proofs.
A line is four operations, so that pace is about the floor to which a shard with starved provers throttles itself. With proofs of 20 ms, the same file took 38 s at a load of over 78.

## What a spreadsheet does to a name

A name is the only thing that stops a second payment, and saving a file again turns `000417` into `417`. Folding zeros into the hash would make those one customer in the API too.
So the import looks up the other spellings of up to 1,024 new numeric names. A spreadsheet changes every such name, so a sample is enough. It misses a file in which a few are changed among very many new ones.
