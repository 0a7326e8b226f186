"""An entry's payees are all looked at first, and 402 means that nothing of a write stands."""

import itertools

import pytest
from ledger import Ledger
from test_entries import Books, fault, pay
from test_teller import Teller, summary

FLAGS = ["--custodial", "--shards", "2"]
CREDITED = (200, "credited")


@pytest.fixture(scope="module")
def books(teller: Teller) -> Books:
    return Books(teller.url, teller.token)


def on_shard(books: Books, shard: int, funds: int = 0) -> str:
    """A new account, by its number."""
    numbers = (books.number(books.new()) for _ in itertools.count())
    number = next(it for it in numbers if int(it) % 2 == shard)
    assert not funds or summary(books.pay("0", number, funds)) == CREDITED
    return number


def test_an_entry_with_a_closed_payee_does_nothing_and_keeps_its_key(books: Books) -> None:
    ann, tax, shop = on_shard(books, 0, 100), on_shard(books, 0), on_shard(books, 1)
    hold = books.place(ann, shop, 50)
    assert books.update(shop, closed=True).ok
    for steps, step in [
        ([pay(ann, shop, 1)], 0),
        ([{"capture": hold}], 0),
        ([pay(ann, tax, 5), {"capture": hold}], 1),
        ([{"capture": hold, "amount": "1", "keep": True}, {"update": ann, "frozen": True}], 0),
    ]:
        assert fault(books.entry(*steps, key="kept")) == (404, "no_such_payee", step)
    other = pay(ann, tax, 1, currency="EUR")
    assert fault(books.entry(pay(ann, tax, 1), other, key="kept")) == (404, "no_such_payee", 1)
    assert books.figures(ann) == (100, 50, 0, 50)
    assert summary(books.entry({"capture": hold, "to": tax}, key="kept")) == CREDITED


def test_an_entry_captures_to_an_account_that_it_has_reopened(books: Books) -> None:
    ann = books.new(100)
    child, hold = books.new(name=f"{ann[1:]}~x"), books.place(ann, books.new(), 50)
    assert books.update(child, closed=True).ok
    made = books.entry({"update": child, "closed": False}, {"capture": hold, "to": child})
    assert (summary(made), books.balances(child)) == (CREDITED, [50])


def test_a_write_whose_only_leg_comes_back_gets_402_only_if_nothing_else_stands(
    books: Books,
) -> None:
    ann, shop = on_shard(books, 0, 100), on_shard(books, 1)
    assert books.update(shop, max="5").ok
    assert summary(books.entry(pay(ann, shop, 10), {"check": ann})) == (402, "returned")
    made = books.entry(pay(ann, shop, 10), {"hold": ann, "to": shop, "amount": "20"}, key="both")
    assert summary(made) == (409, "partly_returned")
    assert books.get(f"accounts/{ann}/keys/both")["status"] == "partly_returned"
    captured = books.write(f"holds/{made.json()['transfer']['hold']}/capture")
    assert summary(captured) == (409, "partly_returned")
    assert books.figures(ann) == (100, 0, 0, 100)


def test_the_answer_to_the_largest_entries_is_no_replay(books: Books) -> None:
    ann = books.new(1000)
    hold = books.place(ann, books.new(), 500)
    captures = [{"capture": hold, "amount": "1", "keep": True}] * 32
    for steps in (captures, [{"adjust": hold, "amount": str(400 - it)} for it in range(64)]):
        made = books.entry(*steps)
        assert (made.status_code, made.json()["replayed"]) == (200, False)


def test_a_resend_of_a_capture_needs_no_payees_shard(ledger: Ledger, books: Books) -> None:
    ann, shop, tax = on_shard(books, 0, 100), on_shard(books, 1), on_shard(books, 1)
    hold = books.place(ann, shop, 50)
    part = {"capture": hold, "amount": "1", "keep": True}
    entries = {"tax": part | {"to": tax}, "by": part | {"by": shop}}
    firsts = {key: books.entry(step, key=key).json()["id"] for key, step in entries.items()}
    with ledger.paused(*(f"shard-1-{seat}" for seat in range(5))):
        for key, step in entries.items():
            again = books.entry(step, key=key, wait_for="acknowledged", timeout_ms=20_000).json()
            assert again.get("transfer", again)["id"] == firsts[key]
