# 520. A second reading of the fence and of changed fault tests

**The fence of [515](515-a-fence-for-exchanges.md)** was read, and not run. With this build's tellers at level 5, no order was found that pays a closed account late. Elections, moves, added, rebuilt and idle shards, and a flood of requests for the fence were each followed through. Two things were found.

- The promise does not hold before the switch to level 5, or while a teller of 1858dafc runs. That teller looks at payees once, so its second lookup passes the fence.
- An exchange starves, with no closing, while every read of a payee takes longer than the two seconds that a lookup lasts. It then has no effect.

**The tests** were compared with 1858dafc.

| Test | Verdict |
|---|---|
| `two_buckets_that_fit_only_apart…` | Weaker. Its old size passed only below level 4, so the product has been that slow since then. The old case is back as the expected failure K130. The small case still fails if the fetches are not staggered. Larger parcels after a silence are no safe fix, as [421](421-dice-for-each-part.md) says. |
| `a_marketplaces_calls…` | Weaker, for a reason that has gone: exchanges no longer have deadlines by the teller's clock. The clocks stand still again, and no seed ends with a sweep. |
| `proofs_are_verified_at_home` | As strict. The limit is the same, and the 40 s include the first six. Over six seconds 1858dafc itself has ratios from 0 to 0.22 in twenty seeds, and one of them breaks the limit of 0.2. |
| `an_empty_disk_takes_no_forged…` | As strict. Only the liar's parser changed, and the test still demands that the lie was told. The seal commits to the new time, and a unit test forges that. |
| The five of 63247d37 | As strict. Their assertions stand, and only words, a cursor and the way to wait changed. The slow start now stalls the first block, since a new ledger has no switch of level. |
