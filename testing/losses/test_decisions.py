"""What is said of a travelling entry whose decision can still be lost."""

from testing.open_bugs.deployed import Deployed
from testing.open_bugs.lost_credit import stall
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import eventually


def test_a_leg_of_the_deciding_stay_is_not_called_final_before_its_block_is(site: Site) -> None:
    ledger = Deployed(site, shards=2, settings=["limits.unanchored_ms=3600000"]).init().boot()
    teller, (ann, shop), (sponsor, fees) = ledger.custodian(), (2001, 2003), (2002, 2004)
    owner = ledger.local("key", "show", "teller.key")
    ledger.ask("open", ann, shop, sponsor, fees, "--owner", owner)
    ledger.pay(0, ann, 100)
    ledger.pay(0, sponsor, 100)
    teller.update(sponsor, remote_debits=True, wait_for="final").ok()
    stall(ledger, 0)

    legs = [(ann, shop), (sponsor, fees)]
    steps = [{"from": str(payer), "to": str(payee), "amount": "5"} for payer, payee in legs]
    teller.post("entries", {"steps": steps, "wait_for": "acknowledged"}).ok()
    eventually("the entry is decided", lambda: teller.balance(fees) == 5)
    assert "not final" in ledger.ask("payment", sponsor, 0)
