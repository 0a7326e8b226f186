# 710. A carried leg says so

## The problem

After a rebuild, a transfer's id ends with an edition that depends on the block that debited it. A payee's statement has only the credit, so it goes by the block that sent the credit, and then needs no other shard.

[A travelling entry](670-entries-that-travel.md) breaks that rule: its last shard sends the credit, perhaps long after the debit. The teller [guessed](680-travelling-through-a-teller.md) which credits were such legs from their payers' homes, and probed the payer's shard for the rest. [One case was left](690-checking-entries-that-travel.md). An entry with one payer pays, checks another shard, and ends where it began, on a shard that was rebuilt meanwhile. Its credit was byte for byte that of a plain payment. While the payer's shard was silent, the statement gave it the ending of the new committee, which is a wrong id. The list of known issues called this CL1, an id that [an older bug](../bugs/cl1-refused-resend.md) also has.

## The options

| Option | Verdict |
|---|---|
| Answer 503 whenever the payer's shard is silent after a rebuild | Statements of plain payments would need that shard. Three tests in `testing/losses` forbid it. |
| Answer 503 only where the ending cannot be known | Without a mark that is every credit which a rebuilt committee has sent, since an entry with no deadline can wait for any time. |
| Make such entries binding | A binding leg passes a closing and a `max`, and takes a lane that may freeze. That would change who can be paid, to mend an id. |
| Put the debit's block in the receipt | The id would need no other shard, but a receipt would have two lengths. |
| Mark the leg | **Chosen.** It is bit 46 of the payer's number, beside the bit for a binding leg. No receipt grows, and no ledger below level 5 has one. |

Only the last was built. A leg is marked when it leaves a shard inside its entry. One that the last shard debits is sent by the same block, and stays plain.

## What it changes

- A marked credit's id comes from its debit, and the page gets 503 while the payer's shard is silent. No id is guessed.
- After a rebuild a page no longer makes one probe for each credit, and no longer waits a second for a silent shard.
- A credit from a payer that has moved, or from a till, is plain again. The guess had made those need the payer's shard.
- A checker of evidence must clear one more bit in a `received` record.

`test_an_entry_that_comes_back_to_a_rebuilt_shard_keeps_its_id_for_its_payee` defends it. The model requires the mark, and a tamper test leaves it out.
