"""A key's outcome comes before a name or a leg that cannot be read. Odd accounts are on shard 1."""

import itertools
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from ledger import KEDGE, Account, eventually
from test_teller import Teller, summary

FLAGS = ["--custodial"]
SHARD_1 = [f"shard-1-{seat}" for seat in range(5)]
MAIN = [f"main-{seat}" for seat in range(5)]
BRIEF = {"wait_for": "acknowledged", "timeout_ms": 20_000}
NAMES = map("shop-{}".format, itertools.count())


@contextmanager
def second_teller(ledger, token, log, environment=None):
    command = [KEDGE, "teller", "--listen", "127.0.0.1:0", "--config", ledger.folder / "teller"]
    with log.open("w") as file, subprocess.Popen(command, stderr=file, env=environment) as process:
        try:
            found = eventually(lambda: re.search(r"serves callers at (\S+)\n", log.read_text()))
            yield Teller(found[1], token)
        finally:
            process.kill()


@pytest.fixture
def other(ledger, teller, tmp_path):
    """A second teller, which knows no name yet."""
    with second_teller(ledger, teller.token, tmp_path / "log") as running:
        yield running


def open_name(teller, name):
    return int(teller.call("POST", "/v1/accounts", json={"name": name}).json()["id"])


def test_a_resend_by_name_shows_its_debit_while_the_payees_shard_is_down(ledger, teller, other):
    name = next(it for it in NAMES if open_name(teller, it) % 2)
    wrong = next(it for it in NAMES if open_name(teller, it) % 2)
    terms = {"from": "2", "to": f"@{name}", "amount": "5"}
    calls = [
        ("transfers", "by-name", terms),
        ("holds", "held", terms),
        ("sweeps", "swept", {"from": "42", "to": f"@{name}"}),
        ("transfers/batch", "none", {"transfers": [{"key": "batched", **terms}]}),
    ]

    def send(to, path, key, body):
        answer = to.call("POST", f"/v1/{path}", {"Idempotency-Key": key}, json=body | BRIEF)
        return answer.status_code, answer.json().get("transfers", [answer.json()])[0].get("id")

    first = [send(teller, *it) for it in calls]
    assert all(status == 200 and made for status, made in first)
    calls += [("transfers", "by-name", terms | it) for it in ({"amount": "6"}, {"to": f"@{wrong}"})]
    with ledger.paused(*SHARD_1), ThreadPoolExecutor(len(calls)) as pool:
        again = list(pool.map(lambda it: send(other, *it), calls))
    assert again == [*first, (409, None), (504, None)]


def test_a_request_is_not_called_another_because_its_payee_was_opened_meanwhile(
    ledger, teller, other
):
    with ledger.paused(*SHARD_1), ThreadPoolExecutor() as pool:
        names = list(itertools.islice(NAMES, 16))
        transfers = [{"key": it, "from": "4", "to": f"@{it}", "amount": "5"} for it in names]

        def send():
            body = {"transfers": transfers, **BRIEF}
            return other.call("POST", "/v1/transfers/batch", json=body).json()["transfers"]

        name = next(it["key"] for it in send() if it["error"]["reason"] == "no_such_payee")
        # The names on shard 1 hold the batch up, after this one has been found missing.
        early = pool.submit(send)
        eventually(lambda: "open_tasks 0\n" not in other.call("GET", "/metrics").text)
        open_name(teller, name)
        assert summary(teller.pay(4, f"@{name}", 5, name)) == (200, "credited")
        assert early.result()[names.index(name)].get("error", {}).get("reason") != "key_reused"


def test_a_refunds_key_gives_its_outcome_while_its_leg_cannot_be_read(ledger, teller):
    path = f"/v1/transfers/{teller.pay(7, 8, 50).json()['id']}/refunds"

    def refund(**fields):
        return teller.call("POST", path, {"Idempotency-Key": "return"}, json=fields)

    first = refund(timeout_ms=60_000).json()
    for _ in range(5):
        assert teller.pay(10, 12, 1).ok
    with ledger.paused(*SHARD_1):
        assert refund(**BRIEF).json().get("id") == first["id"]
        assert summary(refund(amount="1", **BRIEF)) == (409, "key_reused")
        cancelled = teller.call("POST", "/v1/accounts/8/keys/return/cancel", json=BRIEF)
        assert cancelled.json().get("id") == first["id"]


@pytest.mark.parametrize(
    "malformed",
    [
        {"from": "@nobody"},
        {"from": "@nobody", "to": "2", "amount": "1", "currency": "ZZZ"},
        {"from": "14", "to": "@nobody", "amount": "0"},
        {"from": "14", "legs": [{"to": "@nobody", "amount": "1"}] * 65},
        {"from": "14", "to": "@nobody", "amount": "1", "metadata": "x" * 2000},
    ],
)
def test_an_unknown_name_hides_no_fault_that_stops_a_batch(teller, malformed):
    sound = {"key": "sound", "from": "14", "to": "16", "amount": "1"}
    body = {"transfers": [sound, {"key": "malformed", **malformed}]}
    assert teller.call("POST", "/v1/transfers/batch", json=body).status_code == 400
    assert teller.gain(14) == 0


def test_a_cancellation_that_times_out_shows_what_its_key_has_refunded(ledger, teller):
    paid = teller.pay(18, 20, 50).json()["id"]
    with ledger.paused(*MAIN):
        teller.call("POST", f"/v1/transfers/{paid}/refunds", {"Idempotency-Key": "r"}, json=BRIEF)

        def cancel():
            answer = teller.call("POST", "/v1/accounts/20/keys/r/cancel", json={"timeout_ms": 500})
            return answer.json().get("transfer", {}).get("refund_of")

        assert eventually(cancel) == paid


def test_metadata_with_one_name_twice_is_refused(teller):
    body = '{"from": "22", "to": "24", "amount": "1", "metadata": [{"a": 1, "a": 2}]}'
    assert (
        teller.call("POST", "/v1/transfers", {"Idempotency-Key": "a"}, data=body).status_code == 400
    )


def test_an_order_by_nonce_is_not_told_of_an_equal_payment_by_key(ledger, teller):
    payer = Account(ledger, 26)
    assert teller.pay(26, 28, 5).json()["id"] == "26-0"
    ledger.kedge("transfer", "pay", 26, 28, 5, "--reference", "sixteen bytes ok")
    owner = {"owner": payer.owner, "timeout_ms": 60_000}
    assert teller.call("PATCH", "/v1/accounts/26", {"Idempotency-Key": "give"}, json=owner).ok

    def states():
        bare, named = payer.pay(0, 28, 5, reference=bytes(16)), payer.pay(1, 28, 5)
        return bare["state"], named["state"]

    assert states() == ("conflict", "lookalike")
    ledger.kedge("move", 26, "--to", 1)
    assert states() == ("conflict", "lookalike")


def test_two_holds_with_one_digest_are_told_apart(ledger, teller):
    def hold(amount):
        body = {"from": "1", "to": "2", "amount": str(amount), "timeout_ms": 60_000}
        return summary(teller.call("POST", "/v1/holds", {"Idempotency-Key": "twin"}, json=body))

    ledger.kedge("pay", 0, 1, 5_000_000)
    assert hold(4_892_982) == hold(4_892_982) == (200, "held")
    assert hold(16_183_778) == (409, "key_reused")


def test_an_array_is_not_taken_for_an_object(teller):
    assert teller.pay(22, legs=[["24", "250", None]]).status_code == 400
    batch = {"transfers": [["array", "22", "24", "250", *[None] * 7]]}
    assert teller.call("POST", "/v1/transfers/batch", json=batch).status_code == 400


def test_a_used_key_gives_its_outcome_to_a_spelling_that_only_an_earlier_release_took(teller):
    paid = teller.pay(30, 32, 5, "old", metadata={"a": 2}).json()["id"]
    for terms in [
        '"to": "32", "amount": "5", "metadata": {"a": 1, "a": 2}',
        '"legs": [["32", "5", null]], "metadata": {"a": 2}',
    ]:
        body = f'{{"from": "30", {terms}}}'
        again = teller.call("POST", "/v1/transfers", {"Idempotency-Key": "old"}, data=body)
        assert again.json().get("id") == paid
        for key, status in [("old", 200), ("new", 400)]:
            body = f'{{"transfers": [{{"key": "{key}", "from": "30", {terms}}}]}}'
            assert teller.call("POST", "/v1/transfers/batch", data=body).status_code == status
    assert teller.gain(30) == -5

    open_name(teller, "old")
    for name, status in [("old", 200), ("new", 400)]:
        body = f'{{"name": "{name}", "metadata": {{"a": 1, "a": 2}}}}'
        assert teller.call("POST", "/v1/accounts", data=body).status_code == status


def test_a_limit_is_replayed_while_its_floats_shard_is_down(ledger, teller, other):
    lender = open_name(teller, "float:USD")
    assert teller.pay(34, lender, 100).ok
    borrower = 37 - lender % 2

    def lend(to, key):
        body = {"limit": "50", **BRIEF}
        return to.call("PATCH", f"/v1/accounts/{borrower}", {"Idempotency-Key": key}, json=body)

    assert lend(teller, "limit").ok
    members = [f"shard-{lender % 2}-{seat}" for seat in range(5)]
    with ledger.paused(*members), ThreadPoolExecutor() as pool:
        old, new = pool.map(lend, [other] * 2, ["limit", "another"])
    assert (old.status_code, new.status_code) == (200, 503)


def test_a_keys_debit_is_shown_while_its_payees_shard_is_down(ledger, teller):
    paid = teller.pay(38, 39, 5, "debited").json()["id"]
    with ledger.paused(*SHARD_1):
        read = teller.key(38, "debited")
    assert (read.status_code, read.json().get("transfer", {}).get("id")) == (503, paid)
    assert read.json()["transfer"]["replayed"] is False


def test_a_cancellation_that_times_out_does_not_show_a_strangers_key_as_cancelled(ledger, teller):
    given = Account(ledger, open_name(teller, "given-away"))
    owner = {"owner": given.owner, "timeout_ms": 60_000}
    account = f"/v1/accounts/{given.number}"
    assert teller.call("PATCH", account, {"Idempotency-Key": "give"}, json=owner).ok
    path = f"{account}/keys/free/cancel"
    with ledger.paused(*MAIN):
        late = teller.call("POST", path, json={"timeout_ms": 3000})
    assert (late.status_code >= 500, late.json().get("transfer")) == (True, None), late.text
    assert summary(teller.call("POST", path, json={"timeout_ms": 60_000})) == (403, "not_owner")
