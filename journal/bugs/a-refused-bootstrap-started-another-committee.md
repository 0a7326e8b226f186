# A refused bootstrap had started another committee (narrowed)

- **Found by:** a test of `kedge bootstrap` whose second try sometimes met a shard that had started.
- **How it showed:** The command refused the main shard, and did not say that it had told a shard to start. Where the store's folder had never been made, the next try said only that the store did not answer.
- **Cause:** Each committee was judged when its own roll call ended. A member dropped the store's error.
- **Fix:** No committee is told while the members of another show something that would have it refused. The refusal gives the store's error.
- **Cost:** A committee that could start waits for another's roll call, if that one has a mark or cannot keep one.
- **What is left:** A committee can still be told before the member that causes the refusal answers at all. The refusal then names it.
- **Test:** `no_committee_is_started_while_another_may_yet_be_refused`, `a_word_that_a_committee_never_started_is_not_taken_while_its_store_is_down`
