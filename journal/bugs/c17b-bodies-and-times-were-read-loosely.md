# C17a, C17b, C17e. Bodies and times were read loosely

## How it showed

**Found by** an independent reading of the code against its libraries.

A leg that was an array was filled by position, and paid (C17a). `{"a":1,"a":2}` was read back as `{"a":2}`, and a private name of serde_json was replaced by its content (C17b). `before=9999-12-31` was called no time since 1970 (C17e).

## Cause

Each is what the library does by default.

## Fix

A teller refuses an array in place of an object, and metadata that has a name twice. Metadata is shown by a reader of our own, as text if another signer has put a name in it twice. A time is counted from its civil date.

## Cost

Metadata with a name twice gets 400.

## Tests

`no_name_in_metadata_is_dropped_or_replaced_by_its_content`

`metadata_with_one_name_twice_is_refused`

`the_last_date_is_a_time`

`an_array_is_not_taken_for_an_object`
