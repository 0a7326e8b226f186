# CL33. A resend that left the reference out called its own payment unpaid

## How it showed

**Found by** whom is not recorded.

`kedge pay 1 3 250 --reference rent` was made. It was sent again with its nonce and salt, but without the reference, and exited 4: "the order has had no effect, and never will".
Paying anew, as that code allows, paid twice. The slip is likely after `--stdin`, where the resend must be typed out from a line.

## Cause

An order with other terms is a conflict, and the command did not look at whose order had won. The salt, which shows that, was right there.

## Fix

Before it exits 4 with a salt, the command asks whether the winner had that salt. If so it exits 9, and says that the payment is the user's own. With no answer it exits 6.

The question names the salt, and not a signature. Signing the winner's terms in order to ask would let a lying member choose what is signed.

## Cost

Two reads before exit 4. The libraries need none of this, since they resend the bytes that they signed. With no salt, other terms are still another payment.

## Tests

`a_resend_that_leaves_the_reference_out_does_not_call_its_own_payment_unpaid`

## Review

An independent review read the fix, and found no way to exit 4 for a payment with the same salt. Only the exit code and stderr tell: the outcome on stdout is still `conflict`.
