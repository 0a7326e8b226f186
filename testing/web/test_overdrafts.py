"""Who is repaid when a limit is lowered, and what a borrower's money is called."""

import csv
import json
from pathlib import Path

import pytest
from ledger import Ledger
from test_money import Bank, Json
from test_teller import Teller, summary


@pytest.fixture(scope="module")
def bank(teller: Teller) -> Bank:
    return Bank(teller.url, teller.token)  # type: ignore[no-untyped-call]


@pytest.fixture(scope="module")
def lender(bank: Bank) -> str:
    return bank.open("USD", 100_000, "float:USD")


def test_an_imported_line_is_repaid_only_to_the_account_that_is_named(
    ledger: Ledger, bank: Bank, lender: str, tmp_path: Path
) -> None:
    (tmp_path / "old.csv").write_text("name,currency,balance,limit\nalice,USD,5,1000\n")
    ledger.kedge("import", tmp_path / "old.csv", "--config", ledger.folder / "teller")
    heir, [before] = bank.open("USD"), bank.balances(lender)
    assert summary(bank.update("@alice", "end", limit="0")) == (409, "lender_unknown")

    # What the float has added to the line can go back to it, and no more.
    assert bank.update("@alice", limit="1200").ok
    assert summary(bank.update("@alice", limit="999")) == (409, "lender_unknown")
    assert bank.update("@alice", limit="1000").ok
    assert bank.balances(lender) == [before]

    assert bank.update("@alice", "end", limit="0", lender=heir).ok
    assert bank.update("@alice", "end", limit="0", lender=heir).json()["replayed"]
    assert summary(bank.update("@alice", "end", limit="0", lender=lender)) == (409, "key_reused")
    assert bank.balances("@alice", heir, lender) == [5, 1000, before]


def test_a_line_is_repaid_to_no_other_account_than_history_shows(bank: Bank, lender: str) -> None:
    borrower, sponsor, [before] = bank.open("USD"), bank.open("USD", 70), bank.balances(lender)
    assert bank.update(borrower, limit="70", lender=sponsor).ok
    assert summary(bank.update(borrower, limit="0", lender=lender)) == (409, "wrong_lender")
    assert summary(bank.update(borrower, frozen=True, lender=lender)) == (400, "malformed")
    assert bank.update(borrower, limit="0").ok
    assert bank.balances(sponsor, lender) == [70, before]


def figures(answer: Json) -> Json:
    return {name: value for name, value in answer.items() if name in ("balance", "funds")}


@pytest.mark.usefixtures("lender")
def test_no_balance_has_lent_money_in_it(ledger: Ledger, bank: Bank) -> None:
    def pay(payer: str, payee: str, amount: int) -> bool:
        return bank.write("transfers", from_=payer, to=payee, amount=str(amount)).ok

    name, shop = bank.open("USD"), bank.open("USD", 1000)
    number = bank.get(f"accounts/{name}")["id"]
    assert bank.update(name, limit="800").ok
    assert all(pay(name, shop, it) for it in (3, 4))
    height = json.loads(ledger.kedge("balance", number, "--anchored", "--json"))["height"]
    # This page has only the second payment, and so no sign of the loan.
    since = bank.get(f"accounts/{name}/statement")["lines"][-1]["time"]
    path = f"accounts/{number}/statement?limit=1&since={since}"

    def past() -> list[Json]:
        asked = {"accounts": [int(number)], "anchored_height": height}
        period = ["--since", since, "--limit", 1]
        listed = ledger.get(f"/v1/accounts/{number}/statement.csv?since={since}").text
        return [
            bank.get(path)["lines"][0],
            ledger.get(f"/v1/{path}").json()["lines"][0],
            next(csv.DictReader(listed.splitlines())),
            next(csv.DictReader(ledger.kedge("statement", number, "--csv", *period).splitlines())),
            json.loads(ledger.kedge("statement", number, "--json", *period))["lines"][0],
            ledger.post("/v1/balances", asked).json()["standings"][0],
            json.loads(ledger.kedge("balance", number, "--at", height, "--json"))["accounts"][0],
        ]

    def present() -> list[Json]:
        return [
            ledger.get(f"/v1/accounts/{number}").json(),
            json.loads(ledger.kedge("balance", number, "--json"))["accounts"][0],
            bank.get(f"accounts/{name}/statement?order=desc&limit=1")["lines"][0],
        ]

    assert list(map(figures, past() + present())) == [{"funds": "793"}] * 10
    for page in bank.get(path), ledger.get(f"/v1/{path}").json():
        assert (page["funds_brought_forward"], page.get("brought_forward")) == ("797", None)

    # Nothing in the account shows the overdraft once that has been repaid.
    assert pay(shop, name, 7) and bank.update(name, limit="0").ok
    assert pay(shop, name, 200)
    assert list(map(figures, past())) == [{"funds": "793"}] * 7
    assert list(map(figures, present())) == [{"balance": "200"}] * 3
    assert figures(bank.get(f"accounts/{shop}/statement")["lines"][0]) == {"balance": "1000"}
