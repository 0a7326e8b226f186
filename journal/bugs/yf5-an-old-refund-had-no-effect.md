# YF5. After a restore, an old refund's key had no effect

**Found by** a tester of restores, at a675c9ba.

## How it showed

A refund that the backup had was sent again, and got `restored_ledger` with no `effect`. No money moved wrongly.

## Cause

A refund's key belongs to the payee, whom an old id does not name. Backups listed each refund by its leg and key, and tellers never looked there.

## Fix

They look before they refuse the id. The answer is given only to a token for all accounts, or for up to 1,024 of which one has used the key.

A backup reads records, which name a leg by its own id and not by its position. So a refund with a `leg` above 0 still gets no `effect`, and nor does one that was declined or whose block was evicted. Nor does any from a ledger below level 6, whose backups may have no row for it. Counting on from the first leg's nonce would be wrong for an entry, and could call an unpaid refund paid. The manual's next step, a transfer with the same key, gives those their `effect`.

## Test

`an_old_key_is_known_on_every_route_and_says_whether_its_money_came_back`
