# TH1, TH2, TH3. A start at `now` went by one machine's clock

## How it showed

**Found by** an independent test of the fix of [U43](u43-now-moves-on.md).

A relay disabled a new endpoint if its clock was fast (TH2), or if its file was older than a restore (TH1). A teller with a fast clock gave an `EventSource` a cursor in the future (TH3).

## Cause

That fix turned `now` into a time, and did not allow for times that the ledger refuses.

## Fix

Both count back from the ledger's time. A relay whose file is older than a restore starts at the beginning.

The file's age alone was not enough: a slow relay then skipped events if the file had its true time (TJ2). It takes the earlier of the two.

## Cost

If no shard gives the time, the teller counts on from when one last did. A teller that has never reached a shard gives its own, marked as such, and takes off its clock's lead when that cursor comes back (TL9). That skipped events if the clock was corrected meanwhile, as a reading of the code showed. So the cursor also has how long the process had run, and that process goes by this alone. Another process cannot: it gets the same cursor from a teller with a true clock now, and from one that was a day fast a day ago. It took off its own lead, and so refused the cursor or skipped events ([TU3](tu3-a-cursor-forgets-its-age.md)). A 503 there stopped it for good (TJ1).

## Tests

`a_relay_starts_at_the_ledgers_time_of_its_file`

`an_event_source_that_is_told_to_come_back_starts_at_the_ledgers_time`

`a_relay_whose_file_is_older_than_a_restore_starts_at_the_beginning`

`an_event_source_starts_at_the_ledgers_time_while_no_node_answers`

`an_event_source_misses_nothing_at_a_teller_that_has_never_had_the_time`

`an_event_source_misses_nothing_when_its_tellers_clock_is_corrected`
