# MO6 and U22. A resend after 30 s debited the dealer again

**Found by** an independent test of holds, exchanges and limits.

**How it showed.** An exchange with a short timeout never ended, and each resend took 110 more from the dealer.

**Cause.** A timer decided whether money in a till was still the call's.

**Fix.** A call counts on its last payment into the till at any age, while the till has enough. A key is also no longer limited to 16 such payments (MO5). Those payments carry the call's reference and metadata (MO10), and only a source's custodian opens its till (R7).

**Cost.** A call whose money was swept can spend another call's, which then brings the source's money anew.

**Test.** `a_resend_spends_what_it_brought_however_late_but_not_while_the_dealer_is_frozen` in `testing/sim/src/tellers/tills_tests.rs`. No test in the repository shows MO5, MO10 or R7.
