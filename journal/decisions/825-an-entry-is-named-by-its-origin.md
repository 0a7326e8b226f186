# 825. An entry is named by its origin

## The problem

Only its key travelled with [an entry](670-entries-that-travel.md), and a key can be used again after its window. Tellers, events and restores each went back by the key, and [got another use of it](../bugs/ya3-a-reused-key-rewrote-an-entry.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Search for the key's last use before the stay's time | It compares two shards' clocks, and an entry can wait for any time. Each event would still cost a search. |
| The first stay takes a nonce of its scope | Every id would be an ordinary one. But a check would then take a nonce from an account that pays by nonce, or from a hold, whose nonce is its id. Every reader of nonces would have to know. |
| Carry the first block | A reader must still search the index of keys, from that block on. |
| **Carry the place of the first record** | One question gives the request. No index, window or move comes into it. |

The wrong guess was that the transition function cannot know a record's position, since a prover of one segment forgets the records so far. That prover wants only the state's root, which no origin enters.

## What follows from it

- An entry whose first step paid nothing has the id `PAYER-kHASH-SHARD-HEIGHT-INDEX`. It needs no ending after a rebuild: a lost one names another entry only if the same key runs at the same place. Refunds take it like any other id.
- A first stay has a fact in its block's section even if it paid nothing. So later legs get their metadata from the cache of sections, with no table of their own.
- A decision's row in the index and in a backup names the block that its entry set out from.

## What it costs

An entry and each of its `debited` and `stayed` records are 14 bytes longer, so one of 4 to 6 steps, and some longer ones, take up one more operation. No record grew in memory, and a plain payment's bytes are as they were. A read by the new id first asks whether its place exists, which reads the block.
