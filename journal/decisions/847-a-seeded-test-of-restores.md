# 847. A seeded test follows the manual through a restore

Each new kind of request had broken a row of [the manual](../../docs/integrating/after-a-restore.md), and only testers noticed. `testing/losses/test_resends.py` now makes transfers, splits, sweeps, entries, exchanges, holds, refunds, openings, changes to accounts and payments by nonce, in a seeded order. It meets one of five disasters, takes the manual's steps, and compares every account with the old ledger's.

| Choice | Why |
|---|---|
| Real processes | Backups, restores and the teller's refusals are in the commands and the HTTP server, which the simulator does not run. |
| One request at a time | The books then have one right answer. The price is that only a lost shard or `--at` catches money in flight. |
| `--at` takes the height of one entry's first debit | A first version drew a height. Heights depend on timing, so a seed did not name a story, and a failure could not be repeated. |
| The restore is a rehearsal | Other tests cover the wait for the old ledger, which took half of the first version's time. |

The five stories take about 30 s on five busy cores, three at a time. `KEDGE_DICE` gives other stories.

Twelve further stories with moves and drawn heights were run once. Eleven ended with the right books. In the twelfth a move to the lost shard made a key `carried_out`, which the test's caller does not take.

It leaves out overdrafts and debts, new owners, moves of buckets and payout files. Its requests are all within the printed time, so it cannot find a time that is too late.
