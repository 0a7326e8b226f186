"""The usual calls skip the router over HTTP/2. They must get what HTTP/1.1 gets through it."""

import json
import re
import subprocess
from dataclasses import dataclass

import pytest
from ledger import KEDGE, Ledger, eventually
from test_teller import Teller, summary

FLAGS = ["--custodial"]
VERSIONS = ["--http1.1", "--http2-prior-knowledge"]
KEY = "Idempotency-Key: a/b é"
PAYMENT = '{"from": "1", "to": "@bob", "amount": "5"}'
# A method, a path after /v1/, a body and further headers.
CALLS = [
    ("POST", "transfers", PAYMENT, KEY),
    ("POST", "transfers", PAYMENT.replace("5", "6"), KEY),
    ("POST", "transfers", PAYMENT),
    ("POST", "transfers", PAYMENT, KEY, KEY),
    ("POST", "transfers", PAYMENT, KEY, "Content-Encoding: gzip"),
    ("POST", "transfers", PAYMENT.replace("bob", "nobody"), "Idempotency-Key: other"),
    ("POST", "transfers", PAYMENT + " " * 100_000, KEY),
    ("POST", "transfers", " " * (5 << 20), KEY, "Expect:"),
    ("POST", "transfers", "[]", KEY),
    ("POST", "transfers", "", KEY),
    ("POST", "transfers?dry_run=1", PAYMENT, KEY),
    ("POST", "keys/read", '{"account": "1", "key": "a/b é"}'),
    ("POST", "keys/read", '{"account": "1"}'),
    *(("GET", f"transfers/{it}", "") for it in ("{id}", "{id}/", "1-99", "1x", "batch", "%ff")),
    *(("GET", f"accounts/{it}", "") for it in ("1", "2", "@bob", "%40bob", "@nobody", "%31")),
    *(("GET", f"accounts/{it}", "") for it in ("01", "99999", "1/", "1?at=2", "%ff", "1%2Fkeys")),
    *(("GET", f"accounts/1/keys/{it}", "") for it in ("a/b%20%C3%A9", "a%2Fb%20%C3%A9", "unused")),
    *(
        ("GET", f"accounts/1/keys/{it}", "")
        for it in ("", "a//b", "../b", "%ff", "%20", "b/cancel")
    ),
    ("GET", "accounts/@bob/keys/unused", ""),
    ("DELETE", "accounts/1", ""),
]


@dataclass
class Answer:
    status: int
    headers: dict[str, str]
    body: str


def curl(teller: Teller, version: str, call: tuple[str, ...]) -> Answer:
    method, path, body, *headers = call
    words = ["curl", "-si", "--path-as-is", version, "-X", method, f"{teller.url}/v1/{path}"]
    for header in [f"Authorization: Bearer {teller.token}", *headers]:
        words += ["-H", header]
    words += ["--data-binary", "@-"] if body else []
    output = subprocess.run(words, input=body.encode(), capture_output=True, check=False).stdout
    head, text = output.decode().split("\r\n\r\n")
    first, *lines = head.split("\r\n")
    assert first.startswith("HTTP/2" if "2" in version else "HTTP/1.1")
    return Answer(int(first.split()[1]), dict(it.split(": ", 1) for it in lines), text)


def token_for(ledger: Ledger, *words: str) -> str:
    command = [KEDGE, "teller", "token", *words, "--config", ledger.folder / "teller"]
    return subprocess.check_output(command, text=True).strip()


@pytest.fixture(scope="module")
def paid(teller: Teller) -> str:
    """The id of the payment that the calls resend and read."""
    assert teller.call("POST", "/v1/accounts", json={"name": "bob"}).ok
    answer = teller.pay(1, "@bob", 5, "a/b é")
    assert summary(answer) == (200, "credited")
    eventually(lambda: teller.key(1, "a/b é").json()["is_final"])
    return str(answer.json()["id"])


@pytest.mark.parametrize(
    ("token", "statuses"),
    [
        (["read,pay"], {200, 400, 404, 405, 409, 413, 415}),
        (["read,pay", "--accounts", "2"], {200, 400, 403, 404, 405, 413, 415}),
        (["metrics"], {403, 404, 405}),
        ([], {401, 404, 405}),
    ],
)
def test_both_versions_of_http_get_the_same_answers(
    ledger: Ledger, teller: Teller, paid: str, token: list[str], statuses: set[int]
) -> None:
    caller, seen = Teller(teller.url, token_for(ledger, *token) if token else "wrong"), set()
    for method, path, *rest in CALLS:
        old, new = (curl(caller, it, (method, path.format(id=paid), *rest)) for it in VERSIONS)
        for answer in old, new:
            answer.headers.update(
                {it: "" for it in ("date", "server-timing") if it in answer.headers}
            )
        assert old == new, (method, path)
        seen.add(new.status)
    assert seen == statuses


@pytest.mark.parametrize("version", VERSIONS)
def test_a_slow_call_says_where_its_time_went_and_is_logged_with_its_trace(
    ledger: Ledger, teller: Teller, version: str
) -> None:
    trace = f"00-{VERSIONS.index(version) + 1:032x}-00f067aa0ba902b7-01"
    body = json.dumps({"from": "4", "to": "6", "amount": "1", "timeout_ms": 3100})
    call = ("POST", "transfers", body, f"Idempotency-Key: {version}", f"traceparent: {trace}")

    def is_logged() -> bool:
        with ledger.paused(*(it for it in ledger.nodes if it.startswith("shard-0"))):
            timing = curl(teller, version, call).headers["server-timing"]
        stages = {name: float(ms) for name, ms in re.findall(r"(\w+);dur=([\d.]+)", timing)}
        assert sum(stages.values()) - stages["total"] > 3000
        assert stages["total"] >= max(stages.values())
        lines = (ledger.folder / "logs/teller.log").read_text().splitlines()
        return any(trace in it and timing in it for it in lines)

    assert is_logged()
