# TT1: a damaged `accounts.bin` and a power cut stopped a shard

- **Found by:** an independent test of the fix of [K40](k40-no-start-without-the-first-accounts.md).
- **How it showed:** All nodes ran, and the shard had no leader after 45 s.
- **Cause:** The member waited for a whole checkpoint. Its colleagues could write none without a leader, and after a power cut they elect none without that member. Three such members would have stopped a shard with no power cut.
- **Fix:** The member copies the starting accounts themselves from any one colleague, and checks them against the genesis. One with an empty data folder does so too, if it has its mark of having run.
- **Cost:** Two new messages, and a copy of the file in the data folder. A lying colleague can keep the member copying until its disk is full, and the draft is then removed.
- **What is left:** Below level 4 a colleague may run 249b0461, which has no message that gives the starting accounts. Its young checkpoints leave out the accounts that have not changed, so nothing that it sends has them.
- **Test:** `members_copy_the_starting_accounts_from_one_colleague_with_no_leader`
