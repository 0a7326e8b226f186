# C3: a failed delete had a checkpoint stored without end

- **Found by:** an independent reading of the code against its libraries.
- **How it showed:** On a store that refused deletes, the leader stored its base again twice a second.
- **Cause:** A base counted as stored only once the old ones had been removed.
- **Fix:** The two are separate steps. Objects are deleted with plain `DELETE`s, since some servers lack the bulk call that the library uses even for one.
- **Cost:** None.
- **Test:** `a_server_without_bulk_deletes_has_its_objects_deleted`
