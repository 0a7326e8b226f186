# C7: the systemd unit ignored a rebuilt member's data

- **Found by:** an independent reading of the code against its tools, and then reproduced.
- **How it showed:** All five rebuilt members started with empty disks, and the shard stayed down.
- **Cause:** The unit's `--data` overrides the folder that the guide said to copy.
- **Fix:** The guide says to move the files, and a node refuses an empty `--data` beside rebuilt data that has never started. Copying them by itself was rejected: after a later loss of disks, three members would silently go back to the rebuild.
- **Cost:** None.
- **Test:** `a_rebuilt_member_does_not_start_on_an_empty_folder_beside_its_data`
