# 162. The model is given what was signed

A feed shows that an account changed, and not how. So the model could not follow owners and terms, and called every such record forbidden.

Reading terms from snapshots would have taken the ledger's own word for them. The model instead runs each signed request on a copy of its accounts, and compares the outcome and every record.
The simulator's bank sends requests of every kind in a storm of its own, after the others, so older seeds play as they did up to there. It passed 84 seeds, and found no fault in the ledger.

Sixteen bugs were planted. To save builds, all were compiled into one binary and chosen by an environment variable. Each had seeds 0 to 13 with the bank, and the shard's unit tests of its chain and admission.

| Bug | First seed that caught it | Unit tests that did |
|---|--:|--:|
| `name-given-twice` | 0 | 2 |
| `name-twice-in-a-piece` | 5 | 1 |
| `index-misses-an-adoption` | 2 | 1 |
| `index-keeps-a-departure` | 3 | 1 |
| `index-misses-a-release` | 0 | 2 |
| `index-empty-after-a-start` | 10 | 1 |
| `release-of-a-later-hold` | 0 | 1 |
| `release-before-expiry` | 2 | 0 |
| `rekey-while-frozen` | 2 | 0 |
| `freeze-without-the-right` | 1 | 0 |
| `frozen-account-pays` | 0 | 0 |
| `closed-account-is-paid` | 1 | 0 |
| `slot-dealt-twice` | none | 2 |
| `deep-lookup-past-pruning` | none | 2 |
| `owner-before-nonce` | none | 1 |
| `order-beside-a-recovery` | none | 1 |

The simulator cannot see the last four easily. A slot that is dealt twice only costs a retry, no run prunes a key, the oracle does not judge a refusal as `not_owner`, and the last needs two payments with the same terms.
