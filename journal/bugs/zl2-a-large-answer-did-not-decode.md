# ZL2, ZE13. A large entry's answer did not decode

## How it showed

**Found by** two testers.

An entry of 22 captures cut the teller's link, and it and others' first calls were called replays.

## Cause

The answer lists every debit of a request, of which there can be 128, and the decoder took 64.

## Fix

The decoder takes as many as a request can leave records.

## Cost

None.

## Tests

`test_the_answer_to_the_largest_entries_is_no_replay`
