# 240. What a refund goes by

| Problem | Chosen | Passed over |
|---|---|---|
| One member could raise what was left to refund in four ways: a larger leg, a smaller refund, a declined one, or a returned one. | A procedure takes a record only once two members have given the same, and asks more while they differ. A return is confirmed in that way too. The number of a newly opened account had the same flaw, and is now read by its name. | Two members for every read would double the block reads of status checks, which decide nothing. |
| A signer could give any payment to a leg's payer that leg's second key, and it was shown as the refund. | The stream and the teller look the leg up. The payment must come from its payee, in its currency, and be no larger. The stream also needs the leg to be anchored no later, so that an event does not change. It costs one lookup a refund. | Trusting only officers' lanes is free, but a payer with its own key refunds on its own lane. A shard cannot check it, since the leg is another shard's history. |
| An exchange can end `partly_returned`. | Its paid leg can now be refunded, once. **The status remains.** | Reversing by itself would debit a payee that the caller's token does not cover, and that may not be the custodian's. A receipt that a closed account must take would cure it with no two-phase commit, but is a new level of the transition function, and was not built. |

**Events are still one member's word.** A header has roots of the inputs and the records. A section is derived from both and is in neither, so a reader would have to fetch and hash whole blocks with their signatures, and would see the void orders that [176](176-one-stream-of-events.md) keeps from it. Asking a second member doubles the block reads of a reader that already misses its target. Neither is as cheap as a refund's few extra reads, and neither was measured. A digest of the sections in each header would be, and needs a new level.
