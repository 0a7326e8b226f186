# Deposits

Two promises met in [U1](../bugs/u1-a-slow-store-lost-final-payments.md): a rebuild loses nothing final, and payments outlast an outage of the store. Both hold only if a block has a copy outside its committee and outside the store. The options were weighed by reasoning. Only the chosen ones were built, and none was measured for speed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who keeps the block? | Three main members | A neighbouring shard would spread the load better. But finality would then wait for another shard, and a ledger of one shard has none. Finality needs three main members anyway. Verifiers get the inputs already, but they have no store, and a proof lacks what the archive's record has. |
| When? | Only while the store is behind | Always would send every block to the main shard three times. |
| How does a rebuild get it? | The holders put it in the store | A new request would serve a rebuild during the outage, but that needs the store's base anyway, and so do the new members. |
| Who supplies the anchor? | The holder, from its own chain | The leader would need a second message, and its successor would have to know which it had sent. |
| What if main members have no room? | The block becomes final, and a counter rises | Waiting would let a long outage stop payments. |

By arithmetic, an outage at a million payments a second brings each main member about 160 MB a second, so their disks decide how long an outage is covered.
