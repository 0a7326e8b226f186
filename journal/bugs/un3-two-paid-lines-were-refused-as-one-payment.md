# UN3. Two lines that were both paid were refused as one payment

**Found by** an independent test of the fix of [UI3](ui3-one-capture-counted-for-two-lines.md), which caused it. A hold with `jan/rent` was captured as `feb/rent`, and `jan/rent` had a payment of its own. A file with both lines was refused.

Only the first payment that fitted a line was judged. The command now prefers one that no other line claims. `one_capture_is_not_the_payment_of_two_lines` shows it.
