# A last backup preferred a damaged copy of the starting accounts to a sound file

- **Found by:** a lead from reading the code, which was then reproduced with the simulator's disks.
- **How it showed:** The members' data folders had a damaged `origin`, beside a sound `accounts.bin`. No log could be replayed, so the blocks that only the logs have were left out.
- **Cause:** A disk's copy of a colleague's starting accounts was used whenever it was there, and nothing else was tried.
- **Fix:** A member's own file is tried first, then each disk's copy, and then the other members' files. The state is checked against its root, whichever is used.
- **Cost:** A checkpoint that cannot be loaded at all is read up to ten times.
- **Test:** `a_log_is_replayed_from_any_sound_copy_of_the_starting_accounts`
