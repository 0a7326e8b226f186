# YF1 and YF2. Two finds in the fixes of restores

**Found by** a tester who restored from the manual alone, before those fixes were released. The same tester found [YF3](yf3-new-sweeps-were-refused-as-lost.md), [YF4](yf4-an-undone-entry-was-older-than-the-printed-time.md) and [YF5](yf5-an-old-refund-had-no-effect.md).

## YF1. The manual had an entry paid twice

To mend [ZF8](zf8-a-resent-sweep-paid-more.md), the manual had callers resend an entry with fixed amounts and no checks. A key belongs to the account of the first step. Without a leading check, or a first step that had paid nothing, the key moved to another account, where the list of old keys lacked it. The entry paid again.

The manual now has callers read the key under its old account first, and keep the first step. The ledger cannot tell that two accounts' keys are meant as one, so the product is unchanged, and this has no test of its own.

## YF2. A restore gave a closed account its overdraft back

From level 6 a closing sets the limit to 0, with no change of the limit beside it. A restore repeated the closing alone. It now ends the overdraft too, and lists that. For a closing below level 6 this takes a limit that the old ledger had left, which the operator can give again.

The test is `a_closing_ends_the_overdraft_though_the_account_was_reopened`.
