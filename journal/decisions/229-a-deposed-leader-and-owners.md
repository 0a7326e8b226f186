# 229. A deposed leader does not say who owns an account

Nine of 2,000 simulator seeds failed, for three reasons.

## The system (seed 1404)

A leader answered a repeated opening from its own state, without asking whether it still led. That was safe while owners never changed. Now a deposed leader could miss a rekey, and so say `Taken` of an account that is as asked, or `NotOwner` to an order that its successor had paid.

| Option | Why, or why not |
|---|---|
| Let the oracle accept an answer that was once true | It would accept those wrong answers too. |
| Put every repeat in the log | Anybody could fill blocks with an opening that they had seen. It does not help `NotOwner`. |
| **Answer after a linearizable read, as for an absent payer** | Built, for openings, appointments and `NotOwner`. It costs those answers one round trip. If the state then says otherwise, the client is told to send again. |

## The harness

- **Seven seeds never got their false entry.** The liar looked for its mark only in plain appends, and those over slow links are now compressed. It unpacks, corrupts and packs them again.
- **Seed 209 lost nothing.** The audit read the feeds 110 ms before a return was shipped, because the run waited for final blocks and not for receipts. It now waits for both, and fails if a receipt does not arrive.
