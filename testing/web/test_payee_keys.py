"""A key that a hold's payee has used can be read and cancelled, and `cancelled` is true of it."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from ledger import Ledger
from test_entries import Books, limited
from test_teller import Teller, summary

FLAGS = ["--custodial", "--shards", "2"]
CREDITED, CANCELLED = (200, "credited"), (200, "cancelled")
TOO_LATE, AMBIGUOUS = (409, "key_cancelled"), (409, "key_reused")


@pytest.fixture(scope="module")
def books(teller: Teller) -> Books:
    return Books(teller.url, teller.token)


def ask(books: Books, verb: str, account: str, key: str, **hold: str) -> tuple[int, str]:
    body: dict[str, object] = {"account": account, "key": key, **hold}
    wait = {"timeout_ms": 60_000} if verb == "cancel" else {}
    return summary(books.call("POST", f"/v1/keys/{verb}", json=body | wait))


def capture(books: Books, hold: str, shop: str, key: str) -> tuple[int, str]:
    return summary(books.write(f"holds/{hold}/capture", key, amount="10", keep=True, by=shop))


def test_a_payees_paid_key_is_never_called_cancelled(ledger: Ledger, books: Books) -> None:
    ann, shop = books.new(100), books.new()
    hold, own = books.place(ann, shop, 50), limited(ledger, books, shop, "read,hold,cancel")
    assert capture(own, hold, shop, "round") == CREDITED
    assert summary(own.entry({"capture": hold, "by": shop}, key="rest")) == CREDITED

    for key in ("round", "rest"):
        for verb in ("read", "cancel", "read"):
            assert ask(own, verb, shop, key, hold=hold) == CREDITED
            assert ask(own, verb, shop, key) == AMBIGUOUS
        assert ask(books, "read", ann, key) == (404, "not_found")
        for verb in ("cancel", "read"):
            assert ask(books, verb, ann, key, hold=hold) == ask(books, verb, ann, key) == AMBIGUOUS
    assert capture(own, hold, shop, "round") == CREDITED
    assert books.balances(ann, shop) == [50, 50]


def test_an_unsent_refund_never_gets_the_outcome_of_a_capture_with_its_key(books: Books) -> None:
    ann, shop = books.new(100), books.new()
    hold = books.place(ann, shop, 50)
    assert capture(books, hold, shop, "paid") == CREDITED
    assert ask(books, "read", shop, "paid") == ask(books, "cancel", shop, "paid") == AMBIGUOUS

    # The capture is called off, but a refund could still use the shop's own key.
    assert ask(books, "cancel", shop, "off", hold=hold) == CANCELLED
    assert capture(books, hold, shop, "off") == TOO_LATE
    assert ask(books, "read", shop, "off") == (404, "not_found")


def test_a_payees_cancelled_key_pays_nobody(books: Books) -> None:
    ann, shop = books.new(100), books.new()
    hold = books.place(ann, shop, 50)
    for key, account, named in [("a", shop, {}), ("b", ann, {}), ("c", shop, {"hold": hold})]:
        assert ask(books, "cancel", account, key, **named) == CANCELLED
        assert capture(books, hold, shop, key) == TOO_LATE
        assert ask(books, "read", account, key, **named) == CANCELLED
    assert books.figures(ann) == (100, 50, 0, 50)


def test_a_capture_and_its_cancellation_never_both_win(books: Books) -> None:
    ann, shop = books.new(1000), books.new()
    hold = books.place(ann, shop, 1000)

    def race(account: str) -> bool:
        key = str(uuid.uuid4())
        paying = racers.submit(capture, books, hold, shop, key)
        said = (ask(books, "cancel", account, key), paying.result())
        assert said in [(CANCELLED, TOO_LATE), (AMBIGUOUS, CREDITED)]
        return said[1] == CREDITED

    with ThreadPoolExecutor(4) as racers, ThreadPoolExecutor(4) as pool:
        paid = sum(pool.map(race, [shop, ann] * 8))
    assert books.balances(shop) == [10 * paid]


def test_one_key_serves_several_payers_and_only_a_holds_payee_cancels_there(
    ledger: Ledger, books: Books
) -> None:
    shop, rival = books.new(), books.new()
    holds = [books.place(books.new(100), shop, 50) for _ in range(3)]
    assert [capture(books, it, shop, "daily") for it in holds[:2]] == [CREDITED] * 2
    assert ask(books, "read", shop, "daily") == AMBIGUOUS

    stranger = limited(ledger, books, rival, "read,cancel")
    assert ask(stranger, "cancel", rival, "daily", hold=holds[2]) == (404, "not_found")
    said = [ask(books, "cancel", shop, "daily", hold=it) for it in holds]
    assert said == [CREDITED, CREDITED, CANCELLED]
    assert ask(books, "cancel", shop, "daily") == AMBIGUOUS


def test_many_calls_with_one_key_renew_its_notice_side_by_side(books: Books) -> None:
    shop = books.new()
    holds = [books.place(books.new(100), shop, 50) for _ in range(24)]
    with ThreadPoolExecutor(8) as pool:
        said = list(pool.map(lambda it: capture(books, it, shop, "monthly"), holds))
    assert said == [CREDITED] * 24
    assert ask(books, "cancel", shop, "monthly") == AMBIGUOUS
    assert books.balances(shop) == [240]
