# YA3, YA4, YB5, YB8. A key that was used again rewrote an old entry

## How it showed

**Found by** two testers.

Once its key had lapsed, a paid entry that began with a check could not be read by its id. Once the key was used again, the old entry's events had the new one's metadata, and its later legs could be neither read nor refunded. Such entries also slowed the stream to 9 events a second between regions.

## Cause

Every way from a later record back to the entry's first block went by the key, which gives its newest use. Each event made that search by itself.

## Fix

[An entry carries its origin](../decisions/825-an-entry-is-named-by-its-origin.md), and the searches by key are gone.

## Tests

`an_entry_is_read_and_refunded_by_its_id_after_its_key_has_been_used_again`, `two_entries_with_one_key_keep_their_own_ids_and_metadata`, `entries_that_begin_with_a_check_cost_no_question_each`
