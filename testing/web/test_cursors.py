"""A cursor goes on only in the list that gave it, at tellers, at nodes and on the command line."""

import json
import subprocess
from typing import Any

import pytest
from ledger import Ledger
from test_teller import Teller

FLAGS = ["--shards", "1", "--custodial"]
SELECTIONS: list[dict[str, str]] = [
    {},
    {"order": "desc"},
    {"since": "2020-01-01"},
    {"before": "2999-01-01"},
    {"order": "desc", "before": "2998-01-01"},
]


@pytest.fixture(scope="module", autouse=True)
def payments(teller: Teller) -> None:
    for amount in range(1, 5):
        assert teller.pay(1, 2, amount).ok


@pytest.mark.parametrize("door", ["teller", "node"])
def test_a_statement_goes_on_only_for_the_same_account_order_and_period(
    ledger: Ledger, teller: Teller, door: str
) -> None:
    def read(account: int, query: dict[str, str]) -> Any:
        call = teller.call if door == "teller" else ledger.call
        return call("GET", f"/v1/accounts/{account}/statement", params={"limit": 2, **query})

    for own in SELECTIONS:
        cursor = read(2, own).json()["next"]
        whole = read(2, own | {"limit": "4"}).json()["lines"]
        assert read(2, own | {"from": cursor}).json()["lines"] == whole[2:]
        for other in (it for it in SELECTIONS if it != own):
            assert read(2, other | {"from": cursor}).status_code == 400, (own, other)
        for foreign in (cursor, cursor.split("@")[0]):
            assert read(1, own | {"from": foreign}).status_code == 400, (own, foreign)


def test_the_command_refuses_a_cursor_without_its_order(ledger: Ledger) -> None:
    first = ledger.kedge("statement", 2, "--newest-first", "--limit", 2, "--json")
    cursor = json.loads(first)["next"]
    rest = json.loads(ledger.kedge("statement", 2, "--newest-first", "--from", cursor, "--json"))
    assert [it["change"] for it in rest["lines"]] == ["2", "1"]
    with pytest.raises(subprocess.CalledProcessError):
        ledger.kedge("statement", 2, "--from", cursor)


def test_a_list_of_holds_takes_no_cursor_of_another_payer_in_its_bucket(teller: Teller) -> None:
    def read(account: int, **query: str) -> Any:
        return teller.call("GET", f"/v1/accounts/{account}/holds", params={"limit": 1, **query})

    for key in ("first", "second"):
        body = {"from": "5", "to": "6", "amount": "1"}
        assert teller.call("POST", "/v1/holds", {"Idempotency-Key": key}, json=body).ok
    first = read(5).json()
    assert read(5, **{"from": first["next"]}).json()["holds"] not in ([], first["holds"])
    assert read(5 + 4096, **{"from": first["next"]}).status_code == 400
