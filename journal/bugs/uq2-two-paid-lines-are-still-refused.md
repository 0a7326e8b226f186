# UQ2. Two lines that are both paid were refused as one payment

**Found by** an independent test of the fix of [UN3](un3-two-paid-lines-were-refused-as-one-payment.md).

A hold with `jan/rent` is captured as `feb/rent`, and `feb/rent` also has a plain payment. A file with both lines is refused, since `Paid::find` takes the capture for the second line's. Nothing is paid wrongly.

## Fix

A capture is left to its hold's line unless the other line has its terms, and no payment of its own.

## Test

`a_capture_is_left_to_its_holds_line_if_the_other_line_has_a_payment_of_its_own`
