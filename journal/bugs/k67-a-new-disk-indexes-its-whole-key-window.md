# K67. A new disk answers for keys only once it has indexed the whole window (open)

- **Found by:** the known issues.
- **How it showed:** By the measured rates, a week of a busy shard takes from 1.5 hours to four days. Meanwhile the member refuses lookups and is not healthy. It gives no wrong answer.
- **Cause:** The member makes its rows of keys from blocks, which it can check against their anchors. Nothing vouches for a colleague's rows.
- **Fix:** None was tried. Rows that two colleagues agree on could be copied, as for [lost blocks](k45-lost-keys-stopped-payments.md). Two liars could then have a key paid twice through an honest member's index.
- **Test:** `a_new_disk_answers_for_keys_before_it_has_every_block_of_the_window` is expected to fail.
