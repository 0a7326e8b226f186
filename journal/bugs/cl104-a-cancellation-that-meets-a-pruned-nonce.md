# CL104. The Rust wallet forgot a paid payment when its cancellation met a pruned nonce

**Found by** an independent tester, on real processes. It broke D14, and was a wrong answer.

## How it showed

A payment was made, its answer was lost, and the link stayed down until its block was pruned. `Wallet::cancel` was then refused as not kept. Its documentation says that a refusal says nothing of the
transfer, so the user went on to `resend`, which gave `None`, as it does when another order has won. The example `obedient_wallet` reported 25 and 16 payments as unpaid in two runs, and in those
11 and 9 of 12 payers had spent more than it reported. A user who pays again pays twice.

## Cause

On that refusal `cancel` dropped the transfer from the unsettled ones, or from those that still awaited their first answer. Nobody had been told its outcome.

## Fix

`cancel` only notes that the nonce is used. The transfer stays listed, and its resend ends as `PayError::NotKept`, which settles it. The documentation of `resend` now says what `None` means.

The example also asked for ever about a late payment whose record had been pruned. It now ends with no claim. That has no test.

The Python wallet was read, and does not have the bug: the caller holds the `Submission`, `Client.cancel` does not touch it, and submitting it again raises `NotKept`. But that method's
documentation called every answer definite, and now excepts `not_kept`. `kedge cancel` keeps no list, and has an exit code for this case.

## Test

`a_wallet_keeps_an_unknown_payment_whose_cancellation_meets_a_pruned_nonce`, in `crates/cli/tests/pruned_payouts.rs`, fails without the fix. With the fix, the tester's script found no wrong claim in 2,790 payments, of which 102 ended as not kept.

An independent tester ran that script again on real processes. The old example was wrong for 10 of 12 payers, and the new one for none, in 4,510 payments.
With late payments whose records were then pruned, all 12 processes of the old example hung, and the new one made no claim for those 72 payments. With no retention it called all 72 paid.
On a pruned nonce, Python's `cancel` gave `not_kept`, the order signed again raised `NotKept`, and `kedge cancel` exited 7.

## Cost

One more resend, to take such a payment off the list.
