"""A closing turns back no credit that its shard has reported and then lost."""

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import LostCredit
from testing.open_bugs.site import Site

PATIENT = ["committee.excuse_closed_ms=3600000", "committee.excuse_silent_ms=3600000"]
SHARD = members(1)


def test_a_closing_turns_back_no_credited_payment_that_a_rebuild_has_lost(site: Site) -> None:
    ledger = Deployed(site, shards=2).init().boot()
    credit = LostCredit(ledger)
    credit.report()
    ledger.lose(*SHARD)
    ledger.local(*ledger.rebuilding(1))
    assert credit.close_payee(lambda: ledger.start_rebuilt(1))["status"] == "credited"


def test_a_closing_turns_back_no_credited_payment_that_the_last_resort_has_lost(site: Site) -> None:
    ledger = Deployed(site, shards=2, settings=PATIENT).init().boot()
    credit = LostCredit(ledger)
    ledger.kill(*SHARD[:2])
    credit.report()
    ledger.lose(*SHARD[2:])

    def bring_back() -> None:
        ledger.start(*SHARD)
        ledger.last_resort("start", SHARD[0])

    assert credit.close_payee(bring_back)["status"] == "credited"
