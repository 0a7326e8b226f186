# TA2: finality did not wait for `objects.wait_ms`

- **Found by:** an independent test of the object store.
- **How it showed:** With a wait of 120 s, a payment was final 6 s into an outage.
- **Cause:** Repeats of each candidate filled the queue of held messages, and a full queue let candidates go.
- **Fix:** One message is held for each block and receiver. What does not fit is dropped, and is repeated anyway.
- **Cost:** None.
- **Test:** `repeated_candidates_do_not_cut_a_long_wait_for_the_store_short`.
