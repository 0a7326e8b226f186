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
    kept = ledger.status_of("shard-1-0")["sealed"]
    while ledger.status_of("shard-0-0")["sealed"] <= kept:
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


def test_a_restart_after_the_last_resort_gives_no_lost_id_to_another(site):
    ledger = Deployed(site, settings=["limits.unanchored_ms=3600000"]).init().boot()
    teller, shard = ledger.custodian(), members(0)
    payer, payee = teller.open("payer"), teller.open("payee")
    ledger.pay(0, payer, 100)
    ledger.kill(*members("main"), *shard[:2])
    lost = teller.post("transfers", terms(payer, payee, 5, wait_for="acknowledged")).ok()["id"]
    ledger.lose(*shard[2:])
    ledger.start(*shard)
    start = ["last-resort", "start", shard[0], "--accept-data-loss"]
    eventually("the shard has started", lambda: ledger.attempt(*start).returncode == 0)

    ledger.kill(*shard)
    ledger.start(*shard, *members("main"))
    ledger.ask("wait", *members("main"))
    eventually("the shard works", lambda: "shard 0 works" in str(ledger.attempt(*start)))
    assert teller.post("transfers", terms(payer, payee, 7)).ok()["id"] != lost
    assert teller.post(f"transfers/{lost}/refunds", {}).code == 404
