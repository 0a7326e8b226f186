"""A line that several accounts have lent is repaid to each only as far as it is owed."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from ledger import Ledger, eventually
from test_closings import open_on
from test_money import Bank
from test_resends import MAIN
from test_teller import Teller, summary


@pytest.fixture(scope="module")
def bank(teller: Teller) -> Bank:
    return Bank(teller.url, teller.token)  # type: ignore[no-untyped-call]


def test_a_named_lender_is_not_repaid_what_others_have_lent(bank: Bank) -> None:
    borrower, stranger = bank.open("USD"), bank.open("USD")
    first, second = bank.open("USD", 100), bank.open("USD", 50)
    assert bank.update(borrower, limit="100", lender=first).ok
    assert bank.update(borrower, limit="150", lender=second).ok
    assert summary(bank.update(borrower, limit="0")) == (409, "lender_unknown")
    for lender in first, second, stranger:
        assert (
            bank.update(borrower, limit="0", lender=lender).json().get("reason") == "wrong_lender"
        )
    assert bank.update(borrower, limit="100").ok
    assert bank.update(borrower, limit="0").ok
    assert bank.balances(first, second, stranger) == [100, 50, 0]


def test_a_payment_to_a_till_repays_no_loan(bank: Bank) -> None:
    borrower, lender, stranger = bank.open("USD", 100), bank.open("USD", 90), bank.open("USD")
    assert bank.update(borrower, limit="90", lender=lender).ok
    assert bank.update(borrower, limit="80").ok
    till = bank.get(f"accounts/{borrower}/statement")["lines"][-1]["to"]
    assert bank.write("transfers", from_=borrower, to=till, amount="80").ok
    assert summary(bank.update(borrower, limit="0", lender=stranger)) == (409, "wrong_lender")
    assert bank.update(borrower, limit="0").ok
    assert bank.balances(borrower, stranger) == [20, 0]


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_a_payment_to_a_till_is_a_debit_on_every_page(bank: Bank, order: str) -> None:
    borrower, lender = bank.open("USD"), bank.open("USD", 90)
    assert bank.update(borrower, limit="90", lender=lender).ok
    till = bank.get(f"accounts/{borrower}/statement")["lines"][-1]["from"]
    assert bank.write("transfers", from_=borrower, to=till, amount="5").ok
    assert bank.update(borrower, limit="80").ok
    steps = [{"from": borrower, "to": till, "amount": "5"}, {"update": borrower, "frozen": True}]
    assert summary(bank.write("entries", steps=steps)) == (404, "no_such_payee")

    for limit in (1, 2, 3, 100):
        path = f"accounts/{borrower}/statement?order={order}&limit={limit}"
        pages = [bank.get(path)]
        while pages[-1]["more"]:
            pages.append(bank.get(f"{path}&from={pages[-1]['next']}"))
        kinds = [line["kind"] for page in pages for line in page["lines"]]
        assert kinds[:: 1 if order == "asc" else -1] == ["limit_raised", "debit", "limit_lowered"]


def test_a_line_of_two_lenders_can_be_ended_while_its_money_is_spent(bank: Bank) -> None:
    borrower, shop = bank.open("USD"), bank.open("USD")
    first, second = bank.open("USD", 100), bank.open("USD", 50)
    assert bank.update(borrower, limit="100", lender=first).ok
    assert bank.update(borrower, limit="150", lender=second).ok
    assert bank.write("transfers", from_=borrower, to=shop, amount="110").ok
    assert bank.update(borrower, limit="0", lender=second).ok
    assert bank.write("transfers", from_=shop, to=borrower, amount="100").ok
    assert bank.update(borrower, limit="0", lender=second).json().get("reason") == "wrong_lender"
    assert bank.update(borrower, limit="0", lender=first).ok
    assert bank.balances(borrower, first, second) == [-10, 100, 40]


def test_a_raise_that_is_overtaken_does_not_hand_the_other_loan_to_its_lender(
    ledger: Ledger, bank: Bank
) -> None:
    borrower = open_on(bank, 0, "USD")
    near, far = open_on(bank, 0, "USD", 100), open_on(bank, 1, "USD", 50)
    with ThreadPoolExecutor() as pool:
        # No money crosses shards without the main shard.
        with ledger.paused(*MAIN):
            slow = pool.submit(bank.update, borrower, limit="50", lender=far)
            eventually(lambda: bank.balances(far) == [0])
            assert bank.update(borrower, limit="100", lender=near, wait_for="acknowledged").ok
        answer = slow.result()
    eventually(lambda: bank.balances(far) != [0])
    assert bank.balances(near, far) == [0, 50]
    assert summary(answer) == (409, "wrong_lender")
