# 830. A restored key has an effect, and the caller reads only that

## The problem

After a restore, a caller worked out from a table of ten rows what to send again. Testers who followed it paid twice (ZO2, YC4), paid too much (ZF8), or never paid (ZO1, YC2). Each time, the ledger knew more than it said, or said more than it knew. The only statement of a key's outcome was an English `detail`, and that went by the debit alone.

## Learning which keys came back

A return has its payer and nonce, and no key. It can come much later than its request, and on another shard.

| Option | Why, or why not |
|---|---|
| Ask the members for the request of each return | A lost shard has no members, and its blocks are read newest first. An earlier backup, whose rows the next one borrows, could not learn of a later return. |
| List every credit too, and call a key paid only if each leg was seen to arrive | It is exact, but the restore would sort two more rows for each payment. |
| **List each leg before its key, and each return by itself** | Returns are rare, so the restore keeps them in memory, and judges every key in one pass. It works alike for members, the store and earlier backups. |

Silence is evidence only where the blocks were read. So a list also notes what came from an index, and which buckets left or were adopted. A key whose return could have been missed is `carried_out`, and never `paid`. So is every key of a ledger below level 6, whose lists must keep their old rows.

It costs 24 bytes in a backup for each leg of a request that leaves its shard, so a plain payment between shards takes 48 in place of 24. `old-keys.bin` gains only 16 bytes for each refund, by which an old id could find its key.

## An entry that a lost shard has split

[Decision 721](721-an-entry-goes-by-its-decision.md) kept such an entry, refused its key, and had the caller pay the lost legs. That fails if the key's account is lost too, since it comes back under another number (YC4).

| Option | Why, or why not |
|---|---|
| List the key by its bucket | Keys are often the same for many customers, such as `welcome`. Each new customer in that bucket would be told, for good, that its entry was paid. |
| **Follow the entry to its decision, and undo all its legs** | The key is then free, and the resend runs it whole. It was turned down in 721 only because the backup did not follow entries. |

A payee on a sound shard now loses a final leg until the resend, as with any lost payment, and may need an advance. If the entry's way leads through a shard that comes from an earlier backup, it cannot be followed. It is then kept as before.

## Amounts that are worked out

A sweep that is sent again meets other balances, since the restore credits all that was in flight first (ZF8).

| Option | Why, or why not |
|---|---|
| Have the teller put the old amounts in | Steps that paid nothing would change the legs' positions, and checks would have to be dropped unseen. A lost shard's amounts have no key at all. |
| **Refuse it, and take the same key with fixed amounts** | The caller has those in its first answer. |

Where the block was read, the refusal goes by the key. Where only the credit survives, it goes by the payer, payee and reference, until the payer has passed the lost nonce. So it ends by itself, and a daily sweep is not refused for good. A lost payment that no surviving block shows cannot be refused, so the manual has every such request sent with fixed amounts.

## What is left

- A payer's own payment is refused as old if its first payee used the same key on one of that payer's holds before the backup. That is the price of knowing a payee's capture when it comes back as a transfer.
- A return is missed if its payer's bucket moved while it was in flight, and the new shard's key window has since passed it while the old shard's has not.
