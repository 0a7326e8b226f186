# CG1 and D142. Two wrong answers about entries that travel

Both were found by the checks of [690](../decisions/690-checking-entries-that-travel.md), before any release had such entries.

## CG1. A carried leg's id was guessed

The lists called this CL1, which is [an older bug's](cl1-refused-resend.md) id.

An entry with one payer paid, checked another shard, and ended where it began, on a shard that was rebuilt meanwhile. While that shard was silent, the payee's statement gave the credit the id of another payment. The teller guessed from the payer's home whether a credit had travelled in an entry. A leg now [says so itself](../decisions/710-a-carried-leg-says-so.md), and a page that needs the silent shard gets 503.

The test is `test_an_entry_that_comes_back_to_a_rebuilt_shard_keeps_its_id_for_its_payee`.

## D142. A restored teller called a declined entry carried out

D142 is the promise that it broke. An entry uses its key on its first shard, and is decided on its last. A backup that took keys from an index had no decisions, and a key with no decision counted as done. [The index now has both halves](../decisions/720-a-restored-key-has-its-decision.md).

The tests are `an_entry_has_the_outcome_of_its_decision_and_none_without_one`, and those of `restored_entries.rs`. What was left of it is RK1.
