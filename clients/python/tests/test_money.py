"""Accounts, currencies, holds, refunds and events, through both clients and a real teller."""

import asyncio
import json
import subprocess
import sys
import uuid
from datetime import UTC, datetime

import pytest
from ledger import PATIENCE, ROOT, Ledger

import kedge
from kedge import Leg, Side
from kedge.teller import entries, wire


def new_key():
    return str(uuid.uuid4())


class Awaited:
    """An `AsyncTeller` with the calls of a `Teller`."""

    def __init__(self, runner, client):
        self.runner, self.client = runner, client

    def __getattr__(self, name):
        return lambda *args, **kwargs: self.runner.run(getattr(self.client, name)(*args, **kwargs))

    def follow(self, *args, **kwargs):
        pages = self.client.follow(*args, **kwargs)

        async def next_page():
            return await anext(pages)

        while True:
            yield self.runner.run(next_page())


@pytest.fixture(scope="module")
def ledger(tmp_path_factory):
    folder = tmp_path_factory.mktemp("money") / ".kedge/dev"
    with Ledger.run(folder) as running:
        listing = json.loads((folder / "teller.json").read_text())
        running.access = listing["url"], listing["token"]
        yield running
        running.kedge("audit")


@pytest.fixture(params=["blocking", "async"])
def teller(request, ledger, monkeypatch):
    """The first outcome of every write is lost on its way back, so each is sent twice."""
    was_lost, send, send_async = False, wire.Blocking.send, wire.Awaitable.send

    def lose(request, response):
        nonlocal was_lost
        was_lost = not was_lost and request.method != "GET" and response.status in (200, 402)
        if was_lost:
            raise ConnectionResetError
        return response

    async def lose_async(client, request):
        return lose(request, await send_async(client, request))

    monkeypatch.setattr(wire.Blocking, "send", lambda client, it: lose(it, send(client, it)))
    monkeypatch.setattr(wire.Awaitable, "send", lose_async)
    if request.param == "blocking":
        with kedge.Teller(*ledger.access, timeout=PATIENCE) as client:
            yield client
    else:
        with asyncio.Runner() as runner:
            client = Awaited(runner, kedge.AsyncTeller(*ledger.access, timeout=PATIENCE))
            yield client
            client.aclose()


def open_account(teller, funds=0, currency="EUR", name=None):
    name = name or str(uuid.uuid4())
    teller.open_account(name, currency=currency, wait_for="acknowledged")
    if funds:
        [issuer] = [it.issuer for it in teller.currencies() if it.code == currency]
        teller.pay(issuer, f"@{name}", funds, currency=currency, key=name, wait_for="credited")
    return f"@{name}"


def balances(teller, *accounts):
    return [teller.account(it).balance for it in accounts]


def failure(kind, call, *args, **kwargs):
    with pytest.raises(kind) as caught:
        call(*args, **kwargs)
    return caught.value


def test_an_account_is_opened_frozen_lent_to_closed_and_rekeyed_by_its_name(teller):
    name = f"ann+{uuid.uuid4()}@example.com"
    ann, shop = open_account(teller, 10, name=name), open_account(teller)
    assert teller.open_account(name, currency="EUR").id == teller.account(ann).id
    assert failure(kedge.Refused, teller.open_account, name).reason == "name_taken"
    assert teller.update_account(ann, frozen=True, key="é freeze").frozen
    assert failure(kedge.Declined, teller.pay, ann, shop, 1, currency="EUR", key=new_key()).reason == "frozen"
    assert teller.find(ann, "é freeze").status == "done"
    failure(kedge.TooLate, teller.cancel, ann, "é freeze")
    failure(kedge.KeyReused, teller.update_account, ann, frozen=False, key="é freeze")
    teller.cancel(ann, "late")
    failure(kedge.Cancelled, teller.update_account, ann, closed=True, key="late")

    open_account(teller, 1000, name="float:EUR")
    assert teller.update_account(ann, frozen=False, limit=100).available == 110
    teller.pay(ann, shop, 70, currency="EUR", key=new_key())
    assert teller.statement(ann).currency == "EUR"
    assert balances(teller, ann, shop) == [-60, 70]
    owner = kedge.Key.generate().public
    changed = teller.update_account(shop, closed=True, owner=owner)
    assert (changed.closed, changed.owner) == (True, str(owner))


def test_an_entry_pays_from_a_sub_account_first_and_its_hold_is_raised_and_captured_twice(teller):
    ann, shop = open_account(teller, 100), open_account(teller)
    opened, promo = teller.open_account("promo", parent=ann, currency="EUR"), f"{ann}~promo"
    assert (opened.parent, opened.name) == (teller.account(ann).id, "promo")
    assert [it.id for it in teller.sub_accounts(ann).accounts] == [opened.id]
    steps = [
        entries.Pay(ann, promo, 10, currency="EUR"),
        entries.Pay(promo, shop, up_to="all", currency="EUR"),
        entries.Pay(ann, shop, 30, less=[1], currency="EUR"),
        entries.PlaceHold(ann, shop, 5, currency="EUR"),
        entries.Check(ann, at_least=60),
    ]
    made = teller.entry(steps, key=new_key())
    assert [(leg.step, leg.amount) for leg in made.legs] == [(0, 10), (1, 10), (2, 20)]
    assert failure(kedge.Declined, teller.entry, steps, key=new_key()).transfer.step == 4

    assert teller.adjust(made.hold, 20).amount == 20
    first = teller.capture(made.hold, 8, keep=True, by=shop, key=new_key())
    rest = [entries.Adjust(made.hold, 2), entries.Capture(made.hold, "all")]
    last = teller.entry([*rest, entries.Update(promo, closed=True)], key=new_key())
    ended = teller.hold(made.hold)
    assert (ended.captured, ended.captures) == (10, (first.id, last.id))


def test_an_account_has_a_floor_and_a_ceiling_and_a_forced_refund_passes_the_floor(tmp_path):
    with Ledger.run(tmp_path, "--credit"):
        listing = json.loads((tmp_path / "teller.json").read_text())
        with kedge.Teller(listing["url"], listing["token"]) as teller:
            ann, shop = (teller.open_account(it).id for it in ["ann", "shop"])
            changed = teller.update_account(ann, min=-50, max=9, remote_debits=True)
            assert (changed.min, changed.max, changed.remote_debits) == (-50, 9, True)
            sale = teller.entry([entries.Pay(ann, shop, 50)], key=new_key())
            teller.entry([entries.Pay(shop, 0, 51, force=True)], key=new_key())
            teller.refund(sale.id, 20, force=True, key=new_key())
            assert [teller.account(it).balance for it in [ann, shop]] == [-30, -21]


def test_a_hold_ends_once_and_a_leg_is_refunded_no_further_than_it_goes(teller):
    buyer, seller, fees = open_account(teller, 100), open_account(teller), open_account(teller)
    hold = teller.place_hold(buyer, seller, 60, currency="EUR", expires_in_s=600, metadata={"n": 1}, key=new_key())
    short = failure(kedge.Declined, teller.place_hold, buyer, seller, 41, currency="EUR", key="s")
    assert (short.reason, short.key, short.transfer.kind) == ("insufficient_funds", "s", "hold")
    other = teller.place_hold(buyer, seller, 7, currency="EUR", key=new_key())
    first = teller.holds(buyer, limit=1)
    listed = {it.id for it in first.holds + teller.holds(buyer, first.next).holds}
    assert (listed, teller.account(buyer).held) == ({hold.id, other.id}, 67)
    assert teller.release(other.id).status == "released"

    assert failure(kedge.Refused, teller.capture, hold.id, 61, key=new_key()).reason == "exceeds_hold"
    paid = teller.capture(hold.id, [Leg(seller, 45), Leg(fees, 5)], key=new_key())
    assert (teller.hold(hold.id).captured, teller.hold(hold.id).capture) == (50, paid.id)
    assert failure(kedge.Declined, teller.capture, hold.id, "all", key=new_key()).reason == "no_such_hold"
    assert failure(kedge.Declined, teller.release, hold.id).reason == "no_such_hold"

    assert teller.refund(paid.id, 15, leg=0, key=new_key()).refund_of == paid.id
    assert failure(kedge.Refused, teller.refund, paid.id, 31, leg=0, key=new_key()).reason == "exceeds_refundable"
    assert teller.refund(paid.id, "all", leg=1, key=new_key()).legs[0].amount == 5
    found = teller.refunds(paid.id, leg=0)
    assert (len(found.refunds), found.refunded, found.refundable) == (1, 15, 30)
    assert balances(teller, buyer, seller, fees) == [70, 30, 0]


def test_a_follower_from_now_has_its_cursor_before_it_returns(ledger):
    with kedge.Teller(*ledger.access, timeout=PATIENCE) as teller:
        pages = teller.follow("now")
        paid = teller.pay(6, 8, 1, key=new_key()).id
        start = next(pages)
        assert not start.events
        for reader in (pages, teller.follow(start.next)):
            assert paid in [it.data.transfer for it in next(reader).events]


def test_an_awaited_follower_from_now_has_its_cursor(ledger):
    async def follow():
        async with kedge.AsyncTeller(*ledger.access, timeout=PATIENCE) as teller:
            pages = await teller.follow("now")
            paid = (await teller.pay(6, 8, 1, key=new_key())).id
            assert not (await anext(pages)).events
            assert paid in [it.data.transfer for it in (await anext(pages)).events]
            await pages.aclose()

    asyncio.run(follow())


def test_a_follower_from_now_that_gets_no_cursor_fails_at_its_start(ledger):
    async def follow():
        async with kedge.AsyncTeller(ledger.access[0], "no-token") as teller:
            await teller.follow("now")

    with kedge.Teller(ledger.access[0], "no-token") as teller:
        failure(kedge.ReadFailed, teller.follow, "now")
    failure(kedge.ReadFailed, asyncio.run, follow())


def test_currencies_are_exchanged_swept_and_followed_from_a_cursor(teller):
    cursor = teller.events("now").next
    euros, dealer_euros = open_account(teller, 100), open_account(teller)
    dollars, dealer_dollars = open_account(teller, 0, "USD"), open_account(teller, 500, "USD")
    dollars_from_euros = failure(kedge.Declined, teller.pay, euros, dealer_euros, 1, currency="USD", key=new_key())
    assert dollars_from_euros.reason == "wrong_currency"
    sell, buy = Side(euros, dealer_euros, 40, "EUR"), Side(dealer_dollars, dollars, 44, "USD")
    assert [it.currency for it in teller.exchange(sell=sell, buy=buy, key=new_key()).legs] == ["EUR", "USD"]
    swept = teller.sweep(euros, dealer_euros, currency="EUR", metadata={"last": 2**63}, key=new_key())
    assert balances(teller, euros, dealer_euros, dollars, dealer_dollars) == [0, 100, 44, 456]

    account, changes = teller.account(euros).id, []
    while sum(changes) or not changes:
        # Each page has a follower of its own, as after a crash.
        page = next(teller.follow(cursor, limit=3))
        mine = [it.data for it in page.events if it.data.account == account and it.data.change]
        changes, cursor = changes + [it.change for it in mine], page.next
    assert (changes, mine[-1].transfer, mine[-1].metadata) == (
        [100, -40, -60],
        swept.id,
        swept.metadata,
    )
    assert teller.events(datetime(2020, 1, 1, tzinfo=UTC), limit=1) == teller.events(limit=1)
    assert failure(kedge.ReadFailed, next, teller.follow("nonsense")).reason == "malformed"


def test_a_mistaken_argument_sends_nothing():
    with kedge.Teller("http://127.0.0.1:1", "token") as teller:
        teller.close()
        for amount in [None, "5", 5.0, True, b"all"]:
            failure(kedge.InvalidArgument, teller.capture, "1-2-3", amount, key=new_key())
            failure(kedge.InvalidArgument, teller.refund, "1-2", amount, key=new_key())
        for account in ["alice", "17", None]:
            failure(kedge.InvalidArgument, teller.pay, 1, account, 5, key=new_key())
        for key in [" a", "a\n", "\ud800", ""]:
            failure(kedge.InvalidArgument, teller.release, "1-2-3", key=key)
        assert failure(kedge.Unknown, teller.release, "1-2-3").key


def test_the_readmes_sale_is_made_once_however_often_it_runs(ledger):
    readme = (ROOT / "clients/python/README.md").read_text()
    _, first, second, *_ = (it.split("```")[0] for it in readme.split("```python"))
    program = (
        first[: first.index("with Teller")] + 'teller = Teller(dev["url"], dev["token"])' + second
    )
    for _ in range(2):
        command = [sys.executable, "-c", program]
        assert subprocess.check_output(command, cwd=ledger.folder.parents[1], text=True) == "650\n"
