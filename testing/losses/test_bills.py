"""A bill that Python's client pays, while its shard loses blocks."""

from contextlib import suppress
from functools import partial

import httpx
import pytest

import kedge
from kedge.connections import Connections
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.lost_credit import stall
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import TIMEOUT_S, eventually


class Delayed(Exception):
    """It has the connections and the request of a payment that is still on its way."""


def test_bills_of_payers_on_two_shards_are_paid_by_one_batch(site):
    ledger = Deployed(site, shards=2).init().boot()
    (first,) = ledger.open(1)
    payers = [first, first + 1]
    ledger.ask("open", payers[1], "--owner", ledger.local("key", "show", "owner.key"))
    for payer in payers:
        ledger.ask("pay", 0, payer, 100)
        ledger.pay(payer, 0, 1, "--key", "owner.key")
    key = kedge.Key.load(site.root / "owner.key")
    with kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S) as client:
        terms = {"nonce": 0, "payee": 0, "amount": 30, "reference": "rent"}
        bills = [client.transfer_for(kedge.Transfer(payer=it, **terms)) for it in payers]
        assert {it.rests_on[0] for it in bills} == {0, 1}
        client.submit(client.sign(key, *bills))
    assert [ledger.node().balance(it) for it in payers] == [69, 69]


def test_an_attempt_that_outlasts_a_loss_pays_only_if_what_it_rests_on_is_kept(site, monkeypatch):
    ledger = Deployed(site).init().boot()
    payers = ledger.open(2)
    for payer in payers:
        ledger.pay(0, payer, 100)
    ledger.await_store()
    stall(ledger, 0)
    ledger.ask("pay", 0, payers[1], 5, "--wait", "acknowledged")
    client = kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S)
    key, send = kedge.Key.load(site.root / "owner.key"), Connections.send

    def delay(connections, request):
        if request.url.path == "/v1/payments":
            raise Delayed(connections, request)
        return send(connections, request)

    def first_attempt(payer):
        """A bill that went by the payer's newest line."""
        newest = [line for page in client.statement(payer) for line in page.lines][-1].record
        terms = {"payer": payer, "nonce": 0, "payee": 0, "amount": 30, "reference": "rent"}
        bill = kedge.Transfer(**terms, salt=None, is_bill=True, rests_on=newest.position)
        with monkeypatch.context() as patch, pytest.raises(Delayed) as delayed:
            patch.setattr(Connections, "send", delay)
            client.submit(client.sign(key, bill))
        return delayed.value.args

    def status_of(attempt):
        code = 503
        with suppress(httpx.TransportError):
            code = send(*attempt).status_code
        return code if code < 500 and code != 429 else None

    with client:
        attempts = [first_attempt(it) for it in payers]
        ledger.lose(*members(0))
        ledger.local(*ledger.rebuilding(0))
        ledger.start_rebuilt(0)
        codes = [eventually("it is answered", partial(status_of, it)) for it in attempts]
    assert codes == [200, 404]
    assert [ledger.node().balance(it) for it in payers] == [70, 100]


def test_every_attempt_names_what_its_bill_rests_on(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger = Deployed(site).init().boot()
    (payer,) = ledger.open(1)
    ledger.pay(0, payer, 100)
    ledger.await_store()
    stall(ledger, 0)
    send = Connections.send

    def delay(connections: Connections, request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/payments":
            raise Delayed(connections, request)
        return send(connections, request)

    with kedge.Client(ledger.folder / "cluster.toml", timeout=TIMEOUT_S) as client:
        newest = [line for page in client.statement(payer) for line in page.lines][-1].record
        terms = {"payer": payer, "nonce": 0, "payee": 0, "amount": 30, "reference": "rent"}
        bill = kedge.Transfer(**terms, salt=None, is_bill=True, rests_on=newest.position)
        submission = client.sign(kedge.Key.load(site.root / "owner.key"), bill)
        (payment,) = client.submit(submission, wait_for="acknowledged")
        assert not payment.is_final

        # Only an attempt that follows a confirmed answer in the same call takes the order for sent.
        monkeypatch.setattr(Connections, "send", delay)
        with pytest.raises(Delayed) as delayed:
            client._pursue(submission, "final", client._deadline(None), set())
    assert "Kedge-Rests-On" in delayed.value.args[1].headers
