# RC1. A refused resend emptied the till

**Found by** an independent record of the whole system under faults.

**How it showed.** A resend was refused while a payee was closed, and the first attempt was then declined for good.

**Cause.** A refused attempt gave back money that another attempt with its key counted on.

**Fix.** A refused call gives nothing back.

**Cost.** Such money waits for a resend, or for the sweep of leftovers.

**Test.** `a_refused_resend_leaves_the_first_attempts_money_in_the_till` in `testing/sim/src/tellers/tills_tests.rs`.
