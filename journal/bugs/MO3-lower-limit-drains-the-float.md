# MO3 and AN1. Changes of a limit kept the float's money in a till

**Found by** an independent test of holds, exchanges and limits.

**How it showed.** Deposits from the float were declined while a limit was lowered. After two racing changes, money stayed in the till.

**Cause.** The teller brought the whole new limit to the till. A payment back was declined whole if a racing raise had lent part of it.

**Fix.** The teller brings only the difference, and nothing for an exchange whose customer cannot pay. It pays back as much as the till has.

**Cost.** One more read for each payment back.

**Test.** `a_lowered_limit_that_is_sent_again_leaves_another_requests_money_in_the_till` in `testing/sim/src/tellers/tills_tests.rs` shows the difference. No test in the repository shows the partial payment back.
