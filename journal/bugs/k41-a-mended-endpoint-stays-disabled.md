# K41. A mended endpoint stayed disabled

## How it showed

**Found by** a review of the known issues.

After three days of failures, an endpoint got nothing until the relay was restarted.

## Cause

Giving up ended the endpoint's task.

## Fix

The event is still sent at the longest pause, and the endpoint is enabled once it is taken.

One refused event also held up all later ones. Now its account is set aside after three attempts, with a reader of its own, and the other accounts go on. The cursor stays before the event. A second file says how far the others have got, so that a restart does not repeat them. It counts only until the cursor's file is written again. At first it also overruled an id that an operator had put there (TN3). Then a reading of the code showed that it still did so if that id was the cursor's own, so it now notes the file's time.

At first only `concurrency` less one accounts were set aside, since each kept a reader and a batch. Now an account that waits keeps only its refused event, and 1,024 may wait. They share half of the endpoint's connections. An event that is given up before its third attempt is set aside too, which at first it was not.

## Cost

A dead endpoint is called every five minutes for each account that waits, for good. With a concurrency of 1 all events stay in order, as promised, so none is set aside.

The 1,025th account holds the endpoint up. Some such limit must remain. Take a receiver that is down, and one that refuses just the first N accounts: a relay sees the same N refusals from both. If it went on after any N, a dead receiver would have it keep, and call for, every account of the ledger.

## Tests

`an_endpoint_that_is_mended_after_it_was_given_up_gets_its_event_and_is_enabled`

`a_refused_event_holds_up_only_its_own_account_also_after_a_restart`

`a_cursor_that_is_moved_past_a_refused_event_gets_all_after_it`

`refused_events_of_more_accounts_than_lanes_hold_up_no_other`

`a_cursor_that_is_written_again_with_its_own_id_gets_all_after_it`

`an_event_that_is_given_up_early_holds_up_only_its_own_account`

`refused_events_of_any_number_of_accounts_hold_up_no_other` is expected to fail.
