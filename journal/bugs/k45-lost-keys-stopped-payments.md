# K45 and RV16: a lost block stopped payments by key for a week

- **Found by:** the known issues, and an independent test of recovery.
- **How it showed:** After a signed loss, members with new disks lacked its keys, and had no alarm. With the fourth, every payment by key got 503.
- **Cause:** Members fetch blocks and never rows, and nothing said that rows were missing. The only way on was a shorter window, which forgot all older keys too.
- **Fix:** Such a member has an alarm. `accept-loss --with-keys` signs that the keys are given up, and lookups then search on both sides of the loss. A plain signed loss does not do that, since it would let a repeat pay twice without the operator's word.
- **Cost:** It takes level 4. The member stays healthy beside its alarm, so that a ledger can still be rolled to that level. Rows that a colleague still has are not copied. A bucket that had moved twice before the loss still waits.
- **Test:** `lost_keys_raise_an_alarm_until_they_are_given_up_and_older_keys_still_count`
