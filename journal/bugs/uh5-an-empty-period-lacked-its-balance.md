# UH5. A kept period with no lines came without `brought_forward`

**Found by** an independent check of the promises, with a retention. The account had moved after the period, to a shard that had since pruned the move.

The balance of an empty period came only from the next line, which was pruned. It now comes from the line before the period in that case. The field is still missing if neither line is kept. `an_empty_period_has_its_balance_though_the_next_line_is_pruned` shows it.
