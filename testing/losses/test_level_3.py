"""A shard of the released ledger is rebuilt while that is still at level 3."""

import shutil

from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import LostCredit
from testing.open_bugs.released import Released


def test_a_closing_turns_back_no_credited_payment_that_a_rebuild_has_lost(site):
    ledger = Released(site)
    credit = LostCredit(ledger)
    credit.report()
    ledger.kill(*members(1))
    for name in members(1):
        shutil.rmtree(ledger.data(name))
    ledger.ask("last-resort", "rebuild", "--accept-data-loss", "--dir", "ledger", "--shard", 1)
    for name in members(1):
        (ledger.folder / "nodes" / name / "data").rename(ledger.data(name))
    payment = credit.close_payee(lambda: ledger.start(*members(1)), is_source_paused=True)
    assert payment["status"] == "credited"
