# UQ2. Two lines that are both paid can still be refused as one payment (open)

**Found by** an independent test of the fix of [UN3](un3-two-paid-lines-were-refused-as-one-payment.md).

A hold with `jan/rent` is captured as `feb/rent`, and `feb/rent` also has a plain payment. A file with both lines is refused, since `Paid::find` takes the capture for the second line's. Nothing is paid wrongly.

No fix was tried, and there is no expected failure.
