"""Holds whose payee's shard is down."""

from test_money import Bank
from test_teller import summary

FLAGS = ["--shards", "2"]


def test_a_captured_hold_is_read_rightly_while_its_payees_shard_is_down(ledger, teller):
    bank, buyer, shop, closed = Bank(teller.url, teller.token), "2", "1", "3"
    terms = {"from": buyer, "amount": "50"}
    holds = [bank.write("holds", **terms, to=payee).json()["id"] for payee in (shop, closed)]
    assert bank.write(f"accounts/{closed}", method="PATCH", closed=True).status_code == 200
    made = [summary(bank.write(f"holds/{hold}/capture")) for hold in holds]
    assert made == [(200, "credited"), (409, "partly_returned")]
    for seat in range(5):
        ledger.kill(f"shard-1-{seat}")
    read = [bank.get(f"holds/{hold}") for hold in holds]
    assert [(it["status"], it.get("captured")) for it in read] == [
        ("captured", "50"),
        ("released", None),
    ]
