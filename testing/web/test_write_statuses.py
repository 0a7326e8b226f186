"""A write's HTTP status alone tells whether its money arrived. Even accounts live on shard 0."""

import gzip
import json
from typing import Any

import pytest
import requests
from ledger import Ledger, eventually
from test_teller import Teller, legs, summary

FLAGS = ["--custodial"]


def write(teller: Teller, line: str, key: str, **body: Any) -> requests.Response:
    method, path = line.split()
    body["timeout_ms"] = 60_000
    headers = {"Idempotency-Key": key}
    response: requests.Response = teller.call(method, f"/v1/{path}", headers, json=body)
    return response


def close(teller: Teller, account: int) -> None:
    assert write(teller, f"PATCH accounts/{account}", "close", closed=True).ok


def batch_statuses(teller: Teller, *transfers: dict[str, Any]) -> list[tuple[str, int | None]]:
    results = write(teller, "POST transfers/batch", "unused", transfers=transfers).json()
    return [(it["status"], it.get("http_status")) for it in results["transfers"]]


@pytest.mark.parametrize(("payer", "payee"), [(2, 4), (6, 7)])
def test_no_write_to_a_closed_account_succeeds_on_any_shard(
    teller: Teller, payer: int, payee: int
) -> None:
    terms = {"from": str(payer), "to": str(payee)}
    hold = write(teller, "POST holds", "hold", **terms, amount="5").json()["id"]
    received = teller.pay(payee, payer, 5).json()["id"]
    close(teller, payee)
    for _ in range(2):
        answers = [
            write(teller, "POST transfers", "pay", **terms, amount="5"),
            write(teller, "POST sweeps", "sweep", **terms),
            write(teller, f"POST holds/{hold}/capture", "capture"),
            write(teller, f"POST transfers/{received}/refunds", "refund"),
        ]
        # On another shard, the capture has ended its hold by the time that its money comes back.
        assert [it.status_code for it in answers] == [402, 402, 409 if payee % 2 else 402, 402]
    [(_, code)] = batch_statuses(teller, terms | {"key": "pay", "amount": "5"})
    assert (code, teller.gain(payee)) == (402, -5)


def test_every_write_with_a_cancelled_key_gets_the_same_conflict(teller: Teller) -> None:
    terms = {"from": "10", "to": "11"}
    hold = write(teller, "POST holds", "hold", **terms, amount="5").json()["id"]
    received = teller.pay(11, 10, 5).json()["id"]
    assert summary(teller.key(10, "late", "/cancel")) == (200, "cancelled")
    for answer in [
        write(teller, "POST transfers", "late", **terms, amount="5"),
        write(teller, "POST sweeps", "late", **terms),
        write(teller, "POST holds", "late", **terms, amount="5"),
        write(teller, f"POST holds/{hold}/capture", "late"),
        write(teller, f"POST holds/{hold}/release", "late"),
        write(teller, f"POST transfers/{received}/refunds", "late"),
    ]:
        assert summary(answer) == (409, "key_cancelled")
        assert answer.json()["transfer"]["status"] == "cancelled"
    items = [terms | {"key": key, "amount": "5"} for key in ("late", "timely")]
    assert batch_statuses(teller, *items) == [("cancelled", 409), ("credited", None)]


def test_a_split_that_partly_comes_back_is_neither_paid_nor_unpaid(
    ledger: Ledger, teller: Teller
) -> None:
    split = {"from": "20", "legs": legs((22, 5), (21, 7))}
    with ledger.paused(*(f"main-{seat}" for seat in range(5))):
        # No receipt leaves while nothing is anchored, so the closing comes first.
        brief = {"wait_for": "acknowledged"}
        eventually(lambda: write(teller, "POST transfers", "split", **split, **brief).ok)
        eventually(lambda: write(teller, "PATCH accounts/21", "close", closed=True, **brief).ok)
    answer = write(teller, "POST transfers", "split", **split)
    assert summary(answer) == (409, "partly_returned")
    problem = answer.json()
    assert (problem["outcome"], "retry_after_ms" in problem) == ("acknowledged", False)
    assert [it["status"] for it in problem["transfer"]["legs"]] == ["credited", "returned"]
    assert batch_statuses(teller, split | {"key": "split"}) == [("partly_returned", 409)]


@pytest.mark.parametrize(
    ("leg", "expected"),
    [
        (("@nobody", 1), (404, "no_such_payee")),
        ((901, 1), (404, "no_such_payee")),
        ((32, 0), (400, "malformed")),
        ((30, 1), (400, "malformed")),
    ],
)
def test_an_error_names_the_leg_that_is_at_fault(
    teller: Teller, leg: tuple[object, int], expected: tuple[int, str]
) -> None:
    split = {"from": "30", "legs": legs((31, 1), leg, (33, 1))}
    hold = write(teller, "POST holds", "hold", **{"from": "30", "to": "31"}, amount="9").json()
    for answer in [
        write(teller, "POST transfers", "faulty", **split),
        write(teller, f"POST holds/{hold['id']}/capture", "faulty", legs=split["legs"]),
    ]:
        assert (summary(answer), answer.json()["leg"]) == (expected, 1)
    batch = write(teller, "POST transfers/batch", "-", transfers=[split | {"key": "faulty"}]).json()
    assert (batch["transfers"][0]["error"] if "transfers" in batch else batch)["leg"] == 1


def test_an_error_shows_no_account_number_that_is_not_the_callers(teller: Teller) -> None:
    answer = teller.pay("@bob", "@bob", 5)
    assert summary(answer) == (400, "malformed")
    assert answer.json()["detail"] == "an account cannot pay itself"


@pytest.mark.parametrize("coding", ["gzip", "br", "identity, GZIP"])
def test_a_compressed_body_is_refused_for_its_coding(teller: Teller, coding: str) -> None:
    body = json.dumps({"from": "40", "to": "41", "amount": "5"}).encode()
    headers = {"Idempotency-Key": "packed", "Content-Encoding": coding}
    answer = teller.call("POST", "/v1/transfers", headers, data=gzip.compress(body))
    assert summary(answer) == (415, "unsupported_encoding")
    assert coding.split()[-1] in answer.json()["detail"]
    assert answer.headers["Accept-Encoding"] == "identity"
    plain = teller.call(
        "POST", "/v1/transfers", headers | {"Content-Encoding": "identity"}, data=body
    )
    assert summary(plain) == (200, "credited")


def test_a_payment_that_lacks_its_currency_leaves_its_key_for_the_mended_call(
    teller: Teller,
) -> None:
    issuer = teller.call("GET", "/v1/currencies").json()["currencies"][1]["issuer"]
    for name in ("ann", "ben"):
        assert teller.call("POST", "/v1/accounts", json={"name": name, "currency": "EUR"}).ok
    assert summary(teller.pay(issuer, "@ann", 9, currency="EUR")) == (200, "credited")
    terms = {"from": "@ann", "to": "@ben"}
    for line, body in [("POST transfers", terms | {"amount": "5"}), ("POST sweeps", terms)]:
        assert summary(write(teller, line, line, **body)) == (400, "malformed")
        assert summary(write(teller, line, line, **body, currency="EUR")) == (200, "credited")
    assert summary(teller.pay("@ben", "@ann", 5, currency="USD")) == (402, "wrong_currency")
