"""Balances below zero on the ledger's own credit, and forced payments, through a teller."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from ledger import Ledger, eventually
from test_entries import Books, fault, limited, pay
from test_money import CREDITED
from test_teller import summary

NO_CREDIT = (403, "no_credit")


def books_of(ledger: Ledger) -> Books:
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Books(listing["url"], listing["token"])


@pytest.fixture(scope="module")
def lending(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledger]:
    with Ledger.run(tmp_path_factory.mktemp("lending"), "--credit") as running:
        yield running


def test_an_account_overdraws_to_its_min_and_its_events_add_up(lending: Ledger) -> None:
    books = books_of(lending)
    ann, shop = books.new(10), books.new()
    lowered = books.update(ann, min="-50").json()
    assert (lowered["min"], lowered["limit"], lowered["available"]) == ("-50", "50", "60")
    assert summary(books.pay(ann, shop, 61)) == (402, "insufficient_funds")
    assert summary(books.pay(ann, shop, 40)) == CREDITED
    assert books.update(ann, limit="20", max="5").ok
    assert books.figures(ann) == (-30, 0, 20, 0)
    assert summary(books.pay(shop, ann, 35)) == CREDITED
    assert books.update(ann, min="0").json()["available"] == "5"
    for fields in [{"min": "1"}, {"min": None}, {"min": "-1", "limit": "1"}, {"lent": "1"}]:
        assert summary(books.update(ann, **fields)) == (400, "malformed"), fields

    assert [kind for kind, _ in books.lines(ann)].count("limit_lowered") == 2
    events = books.events_of(ann, 11)
    assert sum(int(it["data"].get("change", 0)) for it in events) == 5
    lending.kedge("audit")


@pytest.mark.parametrize("is_funded", [True, False])
def test_a_closed_account_is_lent_nothing_and_draws_no_overdraft(
    ledger: Ledger, lending: Ledger, is_funded: bool
) -> None:
    books = books_of(ledger if is_funded else lending)
    lender = {"lender": books.new(500)} if is_funded else {}
    patched, emptied, shop = books.new(10), books.new(10), books.new()
    assert all(books.update(it, limit="90", **lender).ok for it in (patched, emptied))
    refused = (404, "no_such_payee")
    assert summary(books.update(patched, closed=True, limit="50")) == refused
    closed = books.update(patched, closed=True).json()
    assert (closed["limit"], closed["available"]) == ("0", "10")
    assert books.entry(pay(emptied, shop, 3), {"update": emptied, "closed": True}).ok

    for account, own in [(patched, 10), (emptied, 7)]:
        assert summary(books.update(account, limit="1")) == refused
        assert summary(books.pay(account, shop, own + 1)) == (402, "insufficient_funds")
        assert summary(books.pay(account, shop, own)) == CREDITED
        assert books.update(account, limit="0").ok
    assert books.balances(*lender.values()) == [500] * is_funded
    assert books.update(patched, closed=False, limit="5", **lender).json()["available"] == "5"


def test_a_chargeback_passes_a_limit_and_a_freeze_but_not_its_leg(lending: Ledger) -> None:
    books = books_of(lending)
    ann, shop = books.new(100), books.new()
    sale = books.pay(ann, shop, 100).json()["id"]
    assert summary(books.pay(shop, books.new(), 90)) == CREDITED
    assert books.update(shop, frozen=True).ok
    path = f"transfers/{sale}/refunds"
    unforced = limited(lending, books, shop, "read,pay,refund")
    assert summary(unforced.write(path, amount="60", force=True)) == (403, "forbidden")
    assert fault(unforced.entry(pay(shop, ann, 1, force=True))) == (403, "forbidden", 0)

    back = books.write(path, "case-1", amount="60", force=True, metadata="case").json()
    assert (back["status"], back["kind"], back["refund_of"]) == ("credited", "refund", sale)
    assert books.get(f"transfers/{back['id']}") == back
    again = books.write(path, "case-1", amount="60", force=True, metadata="case").json()
    assert again == back | {"replayed": True}
    assert summary(books.write(path, amount="41", force=True)) == (409, "exceeds_refundable")
    assert books.get(path)["refunded"] == "60"
    assert books.figures(shop) == (-50, 0, 0, 0)
    [event] = eventually(lambda: [it for it in books.events_of(ann, 4) if "metadata" in it["data"]])
    assert event["data"]["refund_of"] == sale

    far = pay("1" if int(books.number(shop)) % 4096 != 1 else "2", ann, 1)
    assert fault(books.entry(pay(shop, ann, 1, force=True), far)) == (400, "malformed", 1)
    assert fault(books.entry({"from": shop, "to": ann, "up_to": "1", "force": True}))[0] == 400
    lending.kedge("audit")


def test_a_float_lends_until_debts_are_allowed_and_is_repaid_when_its_line_is_converted(
    tmp_path: Path,
) -> None:
    with Ledger.run(tmp_path) as ledger:
        books = books_of(ledger)
        bank, other, ann, shop = books.new(100), books.new(), books.new(), books.new()
        assert books.update(ann, limit="80", lender=bank).json()["lent"] == "80"
        assert summary(books.pay(ann, shop, 30)) == CREDITED
        assert summary(books.update(shop, min="-1")) == NO_CREDIT
        assert fault(books.entry(pay(shop, ann, 31, force=True))) == (*NO_CREDIT, 0)

        ledger.kedge("allow-debts")
        assert summary(books.update(shop, limit="1", lender=bank)) == (409, "wrong_lender")
        assert summary(books.update(shop, limit="1")) == NO_CREDIT
        assert books.update(ann, limit="70").ok
        assert books.balances(bank) == [30]

    with Ledger.run(tmp_path, "--credit") as ledger:
        books = books_of(ledger)
        assert summary(books.update(ann, limit="90")) == (409, "funded_line")
        assert summary(books.update(ann, lender=other, lent="70")) == (409, "wrong_lender")
        assert not books.update(ann, lender=bank, lent="69").ok
        converted = books.update(ann, lender=bank, lent="70").json()
        assert (converted["balance"], converted["min"]) == ("-30", "-70")
        assert "lent" not in converted
        assert books.balances(bank, other) == [100, 0]
        assert books.update(ann, limit="90").json()["available"] == "60"
        ledger.kedge("audit")
