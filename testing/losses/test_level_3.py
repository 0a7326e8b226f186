"""A shard of the released ledger is rebuilt while that is still at level 3."""

from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import LostCredit
from testing.open_bugs.released import Released


def test_a_closing_turns_back_no_credited_payment_that_a_rebuild_has_lost(site):
    ledger = Released(site)
    credit = LostCredit(ledger)
    credit.report()
    ledger.rebuild(1)
    payment = credit.close_payee(lambda: ledger.start(*members(1)), is_source_paused=True)
    assert payment["status"] == "credited"
