# 353. Three members of the source say how large a bucket is

A destination's members need a bound on what their leader may stage ([K35](../bugs/k35-a-liar-stages-invented-accounts.md)). An anchored hand-over cannot be called back, so a bound that is too low or is missing stops its channel. Only the last of these was built.

| Option | Why, or why not |
|---|---|
| The size in the bucket's summary | It changes the witness, and the evidence of every balance. |
| A path from each parcel to the root | A departed bucket has no tree, and a copy that is made ahead has no anchored root. Large buckets would be frozen for their whole fetch. |
| The operator signs a bound | A move that the switch to level 4 overtakes, or a bucket that grows, would wait for the operator. |
| **Three members of the source sign the size** | Any leader can ask them at any time, also after the hand-over, so no move can be stranded. |
