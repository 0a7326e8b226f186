"""The ids of transfers, once some shard has lost blocks."""

from testing.open_bugs.caller import terms
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import stall
from testing.open_bugs.waiting import eventually


def test_a_payment_that_follows_its_payee_and_comes_back_keeps_its_id(site):
    ledger = Deployed(site, shards=2).init().boot()
    teller, payer, nobody = ledger.custodian(), 2000, 2001
    ledger.ask("open", payer, "--owner", ledger.local("key", "show", "teller.key"))
    ledger.pay(0, payer, 100)
    ledger.await_store()
    ledger.lose(*members(1))
    ledger.local(*ledger.rebuilding(1))
    ledger.start_rebuilt(1)
    # The debit gets a height that the rebuilt shard had lost.
    kept = ledger.status()["shard-1-0"]["sealed"]
    while ledger.status()["shard-0-0"]["sealed"] <= kept:
        ledger.pay(0, payer, 1)

    stall(ledger, 0)
    teller.post("transfers", terms(payer, nobody, 7, wait_for="acknowledged")).ok()
    ledger.attempt("move", nobody, "--to", 0, seconds=5)
    ledger.kill(*members(0))
    ledger.start(*members(0))

    def ids():
        lines = teller.get(f"accounts/{payer}/statement?order=desc&limit=2").ok()["lines"]
        return {it["kind"]: it["transfer"] for it in lines}

    eventually("the payment has come back", lambda: "return" in ids())
    assert ids()["return"] == ids()["debit"]
