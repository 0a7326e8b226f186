# K49: a liar could seat a generation that no replacement would pass

- **Found by:** the known issues.
- **How it showed:** A leader gave its own seat generation 2^49. A replacement's is 2^48 plus its edition, so none could fence it.
- **Cause:** Followers took the leader's word for every generation but their own.
- **Fix:** A follower takes a new key's generation only once it knows that edition of the roster.
- **Cost:** A follower whose roster is behind takes such an entry only after gossip has reached it.
- **What is left:** K10, which is [CO23](va3-co23-a-false-seating.md). Generations below 2^48 come from before level 3 and have no amendment, and a follower that catches up may still meet honest ones. So a liar can still give each follower a different seating of those.
- **Test:** `a_leader_cannot_seat_a_generation_that_no_replacement_will_pass`
