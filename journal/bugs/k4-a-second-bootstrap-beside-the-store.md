# K4: a second bootstrap was taken though the store had the history (narrowed)

- **Found by:** the known issues, whose argument was older than the object store.
- **How it showed:** With all disks and marks gone, `kedge bootstrap` started a used ledger again under its id.
- **Cause:** Only the disks and the marks were asked.
- **Fix:** A member without its mark asks the store for blocks of its committee, and takes no bootstrap if there are any. While the store has not answered, `--never-started` is refused. The main shard's first object has 64 blocks.
- **Cost:** A start without the mark waits up to 2 s for the store.
- **With no store, the rest cannot be fixed.** In one history, the folders that `init` made are copied to new machines and bootstrapped. In another, the ledger runs first, every machine is lost, and the same copies go to new machines. All files and answers are the same, and only the first may start. [A new id for each start](../decisions/096-a-second-bootstrap.md) would not refuse the second either. The same holds if every member has an empty mount point in place of its store, since a new ledger's store is an empty folder too.
- **Test:** `a_member_without_its_mark_learns_from_the_store_that_it_has_run`, `a_word_that_a_committee_never_started_is_not_taken_while_its_store_is_down`. `a_false_bootstrap_is_noticed_though_no_shard_has_kept_an_anchor` is expected to fail.
