# ZO2. A payee's capture was paid twice after a restore

**Found by** a tester who followed the manual of restores, at 4a168be5.

## How it showed

A capture with `by` was in the backup, and its hold had expired. Its resend was refused for the hold's old id, so the manual had it paid as a transfer with the same key. The shop had 800 for one capture of 400.

## Cause

The old id was refused before the key was looked up. And a payee's call runs under a derived key, which the transfer did not have. Entries, changes of a limit and reads of a key had the same order of checks.

## Fix

Each route asks the list of old keys as soon as it knows its key's scope (`http/restored.rs`). A refund's old id does not name that scope, so its key is found when it is paid as a transfer. A backup also lists each refund under its leg, but the route does not ask for that yet. A payment is also refused if its first payee's derived key is old.

## Cost

On a restored ledger, a payment reads four pages of `old-keys.bin` in place of two. [Decision 830](../decisions/830-a-restored-key-has-an-effect.md) has one false refusal that this allows.

## Test

`an_old_key_is_known_on_every_route_and_says_whether_its_money_came_back`
