"""The teller of `kedge dev`, through its HTTP API alone. Even accounts live on shard 0."""

import json
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

import pytest
import requests
from ledger import KEDGE, PATIENCE, eventually

FLAGS = ["--custodial"]
BALANCE = 1_000_000


class Teller:
    def __init__(self, url, token):
        self.url, self.token = url, token

    def call(self, method, path, headers=None, **options):
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        return requests.request(
            method, self.url + path, headers=headers, timeout=PATIENCE, **options
        )

    def pay(self, payer, payee=None, amount=None, key=None, **fields):
        body = {"from": str(payer), "timeout_ms": 60_000, **fields}
        if payee is not None:
            body |= {"to": str(payee), "amount": str(amount)}
        headers = {"Idempotency-Key": (key or str(uuid.uuid4())).encode()}
        return self.call("POST", "/v1/transfers", headers, json=body)

    def key(self, payer, key, suffix=""):
        path = f"/v1/accounts/{payer}/keys/{quote(key, safe='')}{suffix}"
        return self.call("POST" if suffix else "GET", path)

    def gain(self, account):
        return int(self.call("GET", f"/v1/accounts/{account}").json()["balance"]) - BALANCE


@pytest.fixture(scope="module")
def teller(ledger):
    listing = json.loads((ledger.folder / "teller.json").read_text())
    return Teller(listing["url"], listing["token"])


def summary(response):
    body = response.json()
    return response.status_code, body.get("reason", body["status"])


def legs(*pairs):
    return [{"to": str(to), "amount": str(amount)} for to, amount in pairs]


def test_a_key_pays_once_however_it_is_sent_and_reads_back_the_same(teller):
    key, fields = "order/1041 é", {"reference": "rent", "metadata": {"b": 1, "a": ["<x>"]}}
    with ThreadPoolExecutor(16) as pool:
        answers = list(pool.map(lambda _: teller.pay(1, 2, 250, key, **fields).json(), range(16)))
    [first] = [it for it in answers if not it["replayed"]]
    assert all(it | {"replayed": False} == first for it in answers)
    assert (first["status"], first["is_final"]) == ("credited", True)
    assert first["legs"] == [legs((2, 250))[0] | {"reference": "rent", "status": "credited"}]
    assert first["metadata"] == fields["metadata"]

    respelled = {"key": key, "from": "1", "metadata": {"a": ["<x>"], "b": 1}}
    respelled["legs"] = [{"to": "2", "amount": "0250", "reference": "rent"}]
    batch = teller.call("POST", "/v1/transfers/batch", json={"transfers": [respelled]}).json()
    assert batch == {"transfers": [first | {"key": key, "replayed": True}]}
    assert summary(teller.pay(1, 2, 251, key, **fields)) == (409, "key_reused")
    too_late = teller.call("POST", "/v1/keys/cancel", json={"account": "1", "key": key})
    assert too_late.json() == first | {"replayed": True}
    assert teller.call("GET", f"/v1/transfers/{first['id']}").json() == first
    assert teller.key(1, key).json().items() < first.items()
    assert (teller.gain(1), teller.gain(2)) == (-250, 250)


def test_a_decline_a_deadline_and_a_cancellation_are_each_a_definite_no(teller):
    declined = teller.pay(3, 4, BALANCE + 1, "dear")
    assert summary(declined) == (402, "insufficient_funds")
    assert summary(teller.pay(0, 3, 1)) == (200, "credited")
    assert summary(teller.pay(3, 4, BALANCE + 1, "dear")) == (402, "insufficient_funds")
    assert teller.call("GET", f"/v1/transfers/{declined.json()['id']}").json() == declined.json()

    assert summary(teller.pay(3, 4, 5, deadline="2020-01-01T00:00:00+01:00")) == (402, "expired")
    assert summary(teller.key(3, "late")) == (404, "not_found")
    assert summary(teller.key(3, "late", "/cancel")) == (200, "cancelled")
    assert summary(teller.pay(3, 4, 5, "late")) == (409, "key_cancelled")
    assert (teller.gain(3), teller.gain(4)) == (1, 0)


def test_a_splits_debits_happen_all_or_none(teller):
    short = teller.pay(5, legs=legs((6, 1), (7, BALANCE)))
    assert (*summary(short), short.json()["leg"]) == (402, "insufficient_funds", 1)
    assert summary(teller.pay(5, legs=legs((6, 1), (901, 1)))) == (404, "no_such_payee")
    assert summary(teller.pay(5, legs=legs((7, 1), (900, 1)))) == (404, "no_such_payee")
    assert [teller.gain(it) for it in (5, 6, 7)] == [0, 0, 0]

    paid = teller.pay(5, key="split", legs=legs((6, 10), (7, 20), (6, 30))).json()
    assert [leg["status"] for leg in paid["legs"]] == ["credited"] * 3
    again = teller.pay(5, key="split", legs=legs((6, 10), (7, 20), (6, 30))).json()
    assert again == paid | {"replayed": True}
    statement = teller.call("GET", "/v1/accounts/6/statement").json()
    lines = [(it["kind"], int(it["balance"]) - BALANCE) for it in statement["lines"]]
    assert lines == [("credit", 10), ("credit", 40)]
    assert teller.call("GET", f"/v1/transfers/{statement['lines'][1]['transfer']}").json() == paid


def test_a_statement_takes_no_cursor_that_could_be_another_accounts(teller):
    def read(account, **query):
        return teller.call("GET", f"/v1/accounts/{account}/statement", params=query)

    assert summary(teller.pay(9, 900, 5)) == (402, "returned")
    cursor = read(9).json()["next"]
    assert read(9, **{"from": cursor}).ok and read(11, **{"from": "0.0"}).ok
    for foreign in (cursor, cursor.split("@")[0]):
        assert read(11, **{"from": foreign}).status_code == 400


def test_the_default_wait_follows_money_that_comes_back(teller):
    assert summary(teller.pay(9, 900, 5)) == (402, "returned")
    assert teller.gain(9) == 0
    assert summary(teller.pay(9, 10, 5, "quick", wait_for="acknowledged")) == (200, "in_flight")
    eventually(lambda: summary(teller.key(9, "quick")) == (200, "credited"))


def test_a_wait_that_does_not_end_is_no_success(ledger, teller):
    with ledger.paused(*(f"main-{seat}" for seat in range(5))):

        def acknowledged():
            response = teller.pay(11, 12, 5, "slow", timeout_ms=500)
            assert response.status_code >= 500
            return response.json().get("transfer")

        assert eventually(acknowledged)["status"] == "in_flight"
    assert summary(teller.pay(11, 12, 5, "slow")) == (200, "credited")
    assert teller.gain(12) == 5


@pytest.mark.parametrize(
    "change",
    [
        {"amount": 5},
        {"amount": "5.00"},
        {"amount": "-5"},
        {"amount": "0"},
        {"to": "13"},
        {"currency": "JPY"},
        {"legs": legs((14, 5))},
        {"reference": "seventeen bytes.."},
        {"metadata": "x" * 1023},
        {"metadata": {"id": 2**64}},
        {"deadline": "2030-01-01T00:00:00"},
        {"wait_for": "soon"},
    ],
)
def test_a_doubtful_request_is_refused_and_leaves_its_key_free(teller, change):
    body = {"from": "13", "to": "14", "amount": "5"} | change
    response = teller.call("POST", "/v1/transfers", {"Idempotency-Key": "bad"}, json=body)
    assert summary(response) == (400, "malformed")
    assert summary(teller.key(13, "bad")) == (404, "not_found")


def test_a_key_that_could_not_be_cancelled_as_it_was_sent_is_refused(teller):
    for key in ['"quoted"', ".", ".."]:
        assert summary(teller.pay(19, 20, 5, key)) == (400, "malformed")
    assert summary(teller.pay(19, 20, 5, deadline="9999-12-31T23:59:59Z")) == (200, "credited")
    for deadline in ["2099-01-01T12:00:00Z", "2099-01-01T13:30:00+01:30"]:
        assert summary(teller.pay(19, 20, 5, "zones", deadline=deadline)) == (200, "credited")
    assert teller.gain(20) == 10


def test_each_transfer_of_a_batch_has_its_own_result(teller):
    rows = [("a", 15, 5), ("a", 15, 5), ("b", 15, 2 * BALANCE), ("c", 901, 5), ("d", 15, 0)]
    transfers = [{"key": k, "from": str(p), "to": "16", "amount": str(a)} for k, p, a in rows]
    malformed = teller.call("POST", "/v1/transfers/batch", json={"transfers": transfers})
    assert (summary(malformed), teller.gain(16)) == ((400, "malformed"), 0)
    transfers.pop()
    results = teller.call("POST", "/v1/transfers/batch", json={"transfers": transfers}).json()
    words = [it.get("error", it).get("reason", it["status"]) for it in results["transfers"]]
    assert words == ["credited", "credited", "insufficient_funds", "no_such_account"]
    assert teller.gain(16) == 5
    too_many = teller.call("POST", "/v1/transfers/batch", json={"transfers": transfers * 251})
    assert summary(too_many) == (400, "malformed")


def test_a_token_allows_only_its_actions_on_its_accounts_until_it_expires(ledger, teller):
    def holder(*words):
        command = [KEDGE, "teller", "token", "--config", ledger.folder / "teller", *words]
        return Teller(teller.url, subprocess.check_output(command, text=True).strip())

    narrow = holder("pay,read", "--accounts", "17,30-39")
    assert summary(narrow.pay(17, 18, 5)) == (200, "credited")
    assert summary(narrow.pay(18, 17, 5)) == (403, "forbidden")
    assert summary(narrow.key(17, "x", "/cancel")) == (403, "forbidden")
    for path in ["accounts/18", "accounts/18/statement", "accounts/18/keys/x", "transfers/18-0"]:
        assert summary(narrow.call("GET", f"/v1/{path}")) == (403, "forbidden")
    assert summary(holder("read").pay(17, 18, 5)) == (403, "forbidden")
    assert summary(Teller(teller.url, ledger.token).pay(17, 18, 5)) == (401, "token_invalid")
    brief = holder("read", "--expires-in", "1s")
    eventually(lambda: summary(brief.key(17, "x")) == (401, "token_expired"))
    assert teller.gain(18) == 5
    metrics = holder("metrics").call("GET", "/metrics").text
    assert 'kedge_teller_writes_total{result="credited"}' in metrics


def test_schemathesis_finds_nothing(ledger, teller, tmp_path):
    command = [Path(sys.executable).with_name("schemathesis")]
    command += ["--config-file", Path(__file__).with_name("schemathesis.toml")]
    command += ["run", f"{teller.url}/v1/openapi.json"]
    command += ["--header", f"Authorization: Bearer {teller.token}"]
    subprocess.run(command, check=True, cwd=tmp_path)
    ledger.kedge("audit")
