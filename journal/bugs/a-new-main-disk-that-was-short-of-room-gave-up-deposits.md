# A new main disk that was short of room gave up its colleagues' deposits for good

- **Found by:** a lead from reading the code, which was then reproduced in the simulator.
- **How it showed:** The store was down. The main members got new disks in turn, each short of room for ten seconds, and each was healthy before the next. A shard then lost its disks, and its final blocks were nowhere.
- **Cause:** An answer that did not fit, or whose write met a full disk, ended the copy from that colleague as if it had given everything. After three, the disk noted that it had copied all.
- **Fix:** The answer waits until there is room, and a failed write is repeated. Records count as copied only once they are on the disk, so there is one write at a time.
- **Cost:** Such a member is not healthy until it has room, or the store has taken the deposits and the last answers fit. It holds up to four answers in memory.
- **Test:** `deposits_outlast_new_main_disks_that_are_short_of_room_for_a_while`
