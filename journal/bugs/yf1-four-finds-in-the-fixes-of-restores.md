# YF1 to YF4. Four finds in the fixes of restores

**Found by** a tester who restored from the manual alone, before those fixes were released. YF1 and YF2 are fixed. **YF3 and YF4 are open.**

## YF1. The manual had an entry paid twice

To mend [ZF8](zf8-a-resent-sweep-paid-more.md), the manual had callers resend an entry with fixed amounts and no checks. A key belongs to the account of the first step. Without a leading check, or a first step that had paid nothing, the key moved to another account, where the list of old keys lacked it. The entry paid again.

The manual now has callers read the key under its old account first, and keep the first step. The ledger cannot tell that two accounts' keys are meant as one, so the product is unchanged, and this has no test of its own.

## YF2. A restore gave a closed account its overdraft back

From level 6 a closing sets the limit to 0, with no change of the limit beside it. A restore repeated the closing alone. It now ends the overdraft too, and lists that. For a closing below level 6 this takes a limit that the old ledger had left, which the operator can give again.

The test is `a_closing_ends_the_overdraft_though_the_account_was_reopened`.

## YF3. New sweeps are refused as lost

A sweep is refused until its payer's nonce has passed that of the lost one. Requests that the manual leaves out took nonces too, so an account that only sweeps never gets there. A fix would go by the lost request's key where a surviving block shows it, and otherwise end the refusal when the operator says that callers have resent.

## YF4. A restore undoes an entry from before the time that it prints

The time goes by each shard's next record, and not by the origins of the entries that are in flight at the cut, which the restore undoes. It takes `--at`, an outage of over five minutes, and an entry with one payer. `settled.csv` lists the entry. A fix would take the time of each such entry's origin too.
