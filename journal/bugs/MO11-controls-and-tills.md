# MO11. A closed account was lent money, and a frozen dealer's exchange was paid

**Found by** an independent test of holds, exchanges and limits.

**How it showed.** A closed account got a limit of 500 and spent it. An exchange that was sent again after its dealer's freeze was credited.

**Cause.** `Limit` never asked whether the borrower was closed. The teller looked at the dealer's freeze only before it filled the till.

**Fix.** The teller refuses both at every level, and at level 4 the ledger declines the loan too.

**Cost.** None.

**Test.** `a_closed_account_is_lent_nothing_and_still_repays` in `crates/proof/tests/requests/rules.rs`, and `a_resend_spends_what_it_brought_however_late_but_not_while_the_dealer_is_frozen` in `testing/sim/src/tellers/tills_tests.rs`.
