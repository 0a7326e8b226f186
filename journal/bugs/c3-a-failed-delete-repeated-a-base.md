# C3: a failed delete had a checkpoint stored without end (narrowed)

- **Found by:** an independent reading of the code against its libraries.
- **How it showed:** On a store that refused deletes, the leader stored its base again twice a second.
- **Cause:** A base counted as stored only once the old ones had been removed.
- **Fix:** The two are separate steps. A server without bulk deletes still has nothing deleted, and an alarm.
- **Cost:** None.
- **Test:** None yet.
