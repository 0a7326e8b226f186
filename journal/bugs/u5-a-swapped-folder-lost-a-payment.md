# U5: a member acknowledged into a covered folder

- **Found by:** a reading of the manual's warnings, and then an independent test of losses.
- **How it showed:** A copy was mounted over the data folders of three running members. A restart lost a later payment.
- **Cause:** The node writes through the descriptor of the folder that it opened, and only the scrub compared that with the path.
- **Fix:** Each append and probe compares them, and the node stops if they differ. Another machine's folder that is given a new `identity` by hand is still not noticed.
- **Cost:** A node stops even if its folder is moved away only for a moment.
- **Test:** `no_append_succeeds_into_a_file_or_folder_that_the_next_start_would_not_read`.
