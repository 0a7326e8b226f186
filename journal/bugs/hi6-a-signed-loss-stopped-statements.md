# HI6: a signed loss in the store stopped statements for good

- **Found by:** an independent test of history.
- **How it showed:** The store lost three blocks and their index file. After the loss was signed, every statement from the beginning got 503, with no alarm.
- **Cause:** The missing run displaced the rows that had been built again, since those lacked three of its heights.
- **Fix:** Readers leave doubted runs out once every block has rows, is pruned or is written off.
- **Cost:** Those rows stay on the disks, and are built again after each restart.
- **Test:** `statements_go_on_once_the_loss_of_a_block_and_its_run_is_signed`
