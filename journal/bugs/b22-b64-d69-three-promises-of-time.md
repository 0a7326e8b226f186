# B22, B64 and D69. Three promises that broke on a starved machine

**Found by** [the check of every promise](../decisions/780-every-promise-once-more.md), at a7f56145. None gave a wrong answer. All three are open.

| Promise | What was seen | Cause | Bug | Expected failure |
|---|---|---|---|---|
| B22: credits do not fall ever further behind while proving lags | At a load average of 393, no credit came in the last two thirds of the story of dear proofs. Alone on 12 cores it held. | Provers are niced, and no limit bounds a proof while all of them are starved. | [K55](pr12-credits-behind-starved-provers.md) | `credits_take_under_25_seconds_while_all_provers_are_starved` |
| B64: credit p99 stays within 1.5 s in a roll | 1,795 ms while two members got new keys. Every other step was within 1,162 ms. | A member with a new key rejoins, and its turns at proving go to others late. This was not traced again. | K59, U47 | `new_keys_keep_credits_within_a_second_and_a_half` |
| D69: tokens share an overloaded shard equally | Two tokens got 19,741 and 12,259 orders. | The leader has no fair queue, so large batches are refused more often. | [K51](pr43-large-batches-got-fewer-orders.md) | `tokens_share_a_full_shard_equally_however_they_batch` |

So they are new sightings of three known bugs, which belong with the stalls and the work on speed.
