"""The ids of transfers, once some shard has lost blocks."""

import json

import pytest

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


@pytest.mark.parametrize("has_store", [True, False])
def test_a_payment_keeps_its_id_though_its_shard_is_down_while_a_loss_is_noted(site, has_store):
    settings = ["committee.excuse_closed_ms=3600000", "committee.excuse_silent_ms=3600000"]
    settings += ["limits.unanchored_ms=3600000"]
    ledger = Deployed(site, shards=2, settings=settings, has_store=has_store)
    teller, payer, payee, mover = ledger.init().boot().custodian(), 2001, 2003, 2005
    ledger.ask("open", payer, payee, mover, "--owner", ledger.local("key", "show", "teller.key"))
    ledger.pay(0, payer, 100)
    ledger.pay(0, mover, 100)
    damaged, sound = members(0), members(1)
    # The bucket arrives in a block that is lost, so only the sound shard knows of the move.
    stall(ledger, 0)
    ledger.kill(*damaged[:2])
    ledger.attempt("move", mover, "--to", 0, seconds=5)
    eventually("the bucket has arrived", lambda: ledger.shard_of(mover) == 0)
    lost = teller.post("transfers", terms(mover, payee, 3, wait_for="acknowledged")).ok()["id"]
    stall(ledger, 1)
    first = teller.post("transfers", terms(payer, payee, 5, wait_for="acknowledged")).ok()["id"]

    ledger.kill(*sound)
    ledger.lose(*damaged[2:])
    ledger.start(*damaged)
    start = ["last-resort", "start", damaged[0], "--accept-data-loss"]
    if has_store:
        eventually("the shard has started", lambda: ledger.attempt(*start).returncode == 0)
        ledger.start(*sound)
    else:
        eventually("it stops", lambda: "only shard 1 knows" in ledger.attempt(*start).stderr)
        ledger.start(*sound)
        eventually("the shard has started", lambda: ledger.attempt(*start).returncode == 0)
    ledger.ask("wait", *sound)

    debit = teller.get(f"accounts/{payer}/statement?order=desc&limit=1").ok()["lines"][0]
    assert (debit["kind"], debit["amount"], debit["transfer"]) == ("debit", "5", first)
    assert teller.get(f"transfers/{first}").code == 200
    ledger.ask("move", mover, "--to", 1)
    assert teller.post("transfers", terms(mover, payee, 4)).ok()["id"].startswith(f"{lost}-e")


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


def test_an_entry_that_comes_back_to_a_rebuilt_shard_keeps_its_id_for_its_payee(site):
    ledger = Deployed(site, shards=3).init().boot()
    teller, accounts = ledger.custodian(), [2000, 2001, 2002]
    payer, witness, payee = sorted(accounts, key=ledger.shard_of)
    ledger.ask("open", *accounts, "--owner", ledger.local("key", "show", "teller.key"))
    ledger.pay(0, payer, 100)
    ledger.kill(*members(1))
    steps = [{"from": str(payer), "to": str(payee), "amount": "7"}]
    steps += [{"check": str(it)} for it in (witness, payer)]
    sent = teller.post("entries", {"steps": steps, "wait_for": "acknowledged"}).ok()

    def is_debit_stored():
        [account] = json.loads(ledger.ask("balance", payer, "--anchored", "--json"))["accounts"]
        behind = {ledger.status_of(it)["counters"]["blocks_not_stored"] for it in members(0)}
        return int(account["balance"]) == 93 and behind == {0}

    eventually("the debit is final and stored", is_debit_stored)
    ledger.lose(*members(0))
    ledger.local(*ledger.rebuilding(0))
    ledger.start_rebuilt(0)
    # The leg comes between two plain payments that the new committee has debited.
    ledger.pay(0, payee, 1)
    ledger.start(*members(1))

    def lines():
        return teller.get(f"accounts/{payee}/statement").ok()["lines"]

    eventually("the payee is credited", lambda: len(lines()) == 2)
    ledger.pay(0, payee, 1)
    assert lines()[1]["transfer"] == sent["id"]

    # Only the payer's shard knows the leg's id. The plain payments' ids do not need it.
    eventually("the last payment is credited", lambda: len(lines()) == 3)
    plain = lines()[::2]
    ledger.kill(*members(0))
    assert teller.trying_for(0).get(f"accounts/{payee}/statement").code == 503
    for order, line in zip(("asc", "desc"), plain, strict=True):
        page = teller.get(f"accounts/{payee}/statement?order={order}&limit=1").ok()
        assert page["lines"][0]["transfer"] == line["transfer"]


def test_a_refund_from_an_entry_goes_by_the_ending_of_the_id_and_not_of_the_leg(site):
    ledger = Deployed(site, shards=2).init().boot()
    teller, (ann, shop), (sponsor, courier) = ledger.custodian(), (2000, 2002), (2001, 2003)
    ledger.ask(
        "open", ann, shop, sponsor, courier, "--owner", ledger.local("key", "show", "teller.key")
    )
    ledger.pay(0, ann, 100)
    ledger.pay(0, sponsor, 100)
    teller.update(sponsor, remote_debits=True).ok()
    ledger.await_store()

    def order(fee, **more):
        steps = [terms(ann, shop, 10), terms(sponsor, courier, fee)]
        return teller.post("entries", {"steps": steps, **more}).ok()

    stall(ledger, 0)
    lost = order(1, wait_for="acknowledged")["id"]
    ledger.lose(*members(0))
    ledger.local(*ledger.rebuilding(0))
    ledger.start_rebuilt(0)
    made = order(9)
    assert made["id"].startswith(f"{lost}-e")
    for leg in made["legs"]:
        assert teller.get(f"transfers/{leg['leg_id']}").ok() == made

    assert teller.post(f"transfers/{lost}/refunds", {"leg": 1}).code == 404
    assert teller.get(f"transfers/{made['id']}/refunds?leg=1").ok()["refundable"] == "9"
    refund = teller.post(f"transfers/{made['id']}/refunds", {"leg": 1}).ok()
    assert refund["refund_of"] == made["legs"][1]["leg_id"]
