# U43, TB3, C5, C6. Readers from `now` skipped events, or stopped

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced, and a test of connectors.

A relay with no cursor skipped the events from before it first reached the main shard, also after its folder was lost. Some `EventSource` libraries connected again at a later `now`, and all gave up at a passing 503.

## Cause

`now` was worked out afresh at each try.

## Fix

For a relay, `now` is when its file was written. It refuses to start if an endpoint has no cursor while a cursor has no endpoint. An `EventSource` gets its first cursor in a message with data, and after a passing problem a stream that ends at once.

Refusing `now` in a relay's file would be safer still, but would stop every documented first start.

## Cost

A new endpoint gets the events since its file was written. If the cursors are lost and the file is also written afresh, the relay cannot tell that from a first start:

| | Monday | Tuesday | Wednesday | Tuesday's event |
|---|---|---|---|---|
| One history | The file is written, and the relay runs | A payment; the cursors are lost | The file is written again, and the relay starts | must be sent |
| The other | The file is written, and no relay runs | A payment | The file is written again, and the relay starts | must not be, since it is from before `now` |

On Wednesday the relay has the same file, with the same times, no cursor, and the same ledger, which it only reads. A fixed time as `from` avoids this.

## How it ended

[470](../decisions/470-now-is-a-cursor.md) has since replaced all of this: a start takes a real cursor before it returns, or fails. A relay with no cursor needs a fixed `from`.

## Tests

`a_relay_that_loses_its_cursor_and_has_its_file_rewritten_skips_nothing`

`an_event_source_from_now_gets_its_cursor_in_a_message_with_data`

`without_the_main_shard_a_reader_with_a_cursor_waits_and_one_from_now_fails`
