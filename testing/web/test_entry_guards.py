"""An entry has the guards of the calls that its steps stand for, and names the step that meets one."""

import tomllib

import pytest
from ledger import Ledger
from test_entries import Books, fault, pay
from test_teller import Teller, summary

FLAGS = ["--custodial", "--shards", "1"]


@pytest.fixture(scope="module")
def books(teller: Teller) -> Books:
    return Books(teller.url, teller.token)


@pytest.fixture
def stranger(ledger: Ledger) -> str:
    """A public key that the teller cannot sign for."""
    return "public:" + ledger.operator.public_key().public_bytes_raw().hex()


def test_an_entry_updates_no_account_of_another_owner(books: Books, stranger: str) -> None:
    ann, shop = books.new(100), books.new()
    given = books.new(name=f"{ann[1:]}~given")
    assert books.update(given, owner=stranger).ok
    for change in ("frozen", "closed"):
        made = books.entry(pay(ann, shop, 1), {"update": given, change: True})
        assert fault(made) == (403, "not_owner", 1)
    assert books.balances(shop) == [0]


def test_a_refused_update_is_not_blamed_on_an_earlier_step(books: Books, stranger: str) -> None:
    ann = books.new(100)
    frozen = books.new(name=f"{ann[1:]}~frozen")
    assert books.update(frozen, frozen=True).ok
    steps = [pay(ann, "2", 1), {"check": frozen}, {"update": frozen, "owner": stranger}]
    assert fault(books.entry(*steps)) == (403, "not_owner", 2)


def test_another_payers_ended_hold_is_not_found_and_uses_no_key(books: Books) -> None:
    ann = books.new(100)
    theirs = books.place(books.new(50, f"{ann[1:]}~other"), "2", 50)
    assert books.write(f"holds/{theirs}/release").ok
    hold = f"{books.number(ann)}-{theirs.split('-', 1)[1]}"
    assert summary(books.write(f"holds/{hold}/adjust", "kept", amount="5")) == (404, "not_found")
    made = books.entry(pay(ann, "2", 1), {"capture": hold}, key="kept")
    assert fault(made) == (404, "not_found", 1)
    assert summary(books.pay(ann, "2", 1, "kept")) == (200, "credited")
    assert summary(books.entry({"capture": theirs})) == (402, "no_such_hold")


def test_an_entry_gives_no_lane_away_once_its_custodian_is_dismissed(
    ledger: Ledger, books: Books, stranger: str
) -> None:
    """It comes last, since the teller can open no account afterwards."""
    ann = books.number(books.new(100))
    first = tomllib.loads((ledger.folder / "teller/teller.toml").read_text())["keys"]["first_lane"]
    lane = str(int(first) + (int(ann) - int(first)) % 4096)
    ledger.kedge("teller", "dismiss", first)
    made = books.entry({"check": ann}, {"update": lane, "owner": stranger})
    assert fault(made) == (403, "not_owner", 1)
