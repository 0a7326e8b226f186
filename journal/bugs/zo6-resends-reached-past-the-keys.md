# ZO6. After a partial backup, the manual's resends reached further back than the list of keys

**Found by** a tester who followed the manual of restores, at 4a168be5.

## How it showed

A whole backup was made, and ten payments followed. Eight days later the main shard was lost. The partial backup had all ten payments, but listed only the keys of the last seven days. The manual had callers send again all that was carried out since the last whole backup, so all ten were paid again.

## Cause

Two spans had nothing to do with each other. The manual chose how far back callers go, and the key window chose how far back keys were listed. A backup with `--at` had the same gap the other way round: callers went back only to its start, and never made the payments between that height and the start.

## Fix

One module, `backup/reach.rs`, gives both.

- A backup notes the time before which it has every request. For a running shard that is the time of its first record after the saved block. For a lost one it is that of its last saved block, or of an earlier backup that has no more of it.
- The restore prints that time less five minutes, for callers' clocks, and gives it as `resend_from`.
- Keys are listed from five minutes before that. A partial backup also lists them back to the last whole backup beside it, so callers that go by the earlier manual are safe too.
- If blocks that far back are gone, the list is not whole, and tellers take only keys with the new ledger's prefix.
- A partial backup with no time, as any below level 6, passes for whole only if its lists go back to those of the last whole backup. Otherwise the restore reads the rest from the store.

A separate file for the time was tried on paper. A backup that lacks any file must restore nothing, and no restore could tell a lost file from one that was never written. So the time is in `notes.bin`.

## Cost

A partial backup reads and keeps the keys of up to one more window, plus the time since the last whole backup. 4a168be5 cannot read a backup of a ledger at level 6.

## Tests

`a_key_from_after_the_last_whole_backup_does_not_pay_again_though_its_window_has_passed` and `callers_are_sent_back_to_the_first_request_that_a_backup_of_an_earlier_height_lacks`
