# TV3: new disks for the main members dropped the deposits

- **Found by:** an independent test of recovery.
- **How it showed:** During an outage of the store, each main member got an empty disk in turn, and `kedge wait` passed each time. The shard was then lost, and could not be rebuilt.
- **Cause:** A deposit was only ever sent once, and a new disk fetched none.
- **Fix:** A new disk copies its colleagues' deposits. While the store is away, the member is not healthy until each colleague has given all, or has been silent for six seconds.
- **Cost:** Two new messages and one small file. Such a member holds all deposits, where others hold three fifths. An old disk that was put back copied nothing, until members compared at every start ([432](../decisions/432-deposits-are-compared-scrubbed-and-split.md)).
- **Test:** `deposits_outlast_new_disks_for_all_main_members_in_turn`
