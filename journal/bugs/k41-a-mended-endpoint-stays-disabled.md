# K41. A mended endpoint stayed disabled

## How it showed

**Found by** a review of the known issues.

After three days of failures, an endpoint got nothing until the relay was restarted.

## Cause

Giving up ended the endpoint's task.

## Fix

The event is still sent at the longest pause, and the endpoint is enabled once it is taken.

One refused event also held up all later ones. Now its account is set aside after three attempts, with a reader of its own, and the other accounts go on. The cursor stays before the event. A second file says how far the others have got, so that a restart does not repeat them. It counts only while the cursor is unchanged: at first it also overruled an id that an operator had put there (TN3).

## Cost

A dead endpoint is called every five minutes for good. At most `concurrency` less one accounts are set aside, and the next refused event holds up the endpoint. So with a concurrency of 1 all events stay in order.

## Tests

`an_endpoint_that_is_mended_after_it_was_given_up_gets_its_event_and_is_enabled`

`a_refused_event_holds_up_only_its_own_account_also_after_a_restart`

`a_cursor_that_is_moved_past_a_refused_event_gets_all_after_it`
