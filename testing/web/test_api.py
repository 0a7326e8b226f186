"""The HTTP API keeps the promises of docs/integrating/api.md."""

import hashlib
import json
import re
import struct
import subprocess
from functools import partial

import requests
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ledger import PATIENCE, eventually


def problem(response):
    assert response.headers["Content-Type"] == "application/problem+json"
    body = response.json()
    assert body["status"] == response.status_code
    assert ("Retry-After" in response.headers) == ("retry_after_ms" in body)
    return response.status_code, body["outcome"], body["reason"]


def test_a_payment_between_shards_is_made_once_at_whichever_node_it_is_repeated(ledger):
    payer, payee = ledger.open(0, funds=1000), ledger.open(1)
    reference = b"invoice 2027-001"
    first = payer.pay(0, payee.number, 250, reference=reference)
    assert (first["state"], first["is_final"]) == ("credited", True)
    assert (first["record"]["kind"], first["delivery"]["kind"]) == ("sent", "received")
    assert first["delivery"]["transfer"]["reference"] == reference.hex()

    again = payer.pay(0, payee.number, 250, reference=reference, node="shard-1-3")
    asked = ledger.get(f"/v1/payments/{payer.number}/0").json()
    assert again["record"]["place"] == asked["record"]["place"] == first["record"]["place"]
    other = payer.pay(0, payee.number, 251, signer=payer.owner)
    assert other["state"] == "conflict"
    assert [it["replayed"] for it in (first, again, asked, other)] == [False, True, False, False]
    assert (payer.balance(), payee.balance()) == ("750", "250")


def test_a_no_is_definite_and_the_largest_amount_keeps_every_digit(ledger):
    payer = ledger.open(0, funds=10)
    record = payer.pay(0, 1, 2**64 - 1)["record"]
    assert (record["kind"], record["reason"]) == ("declined", "insufficient_funds")
    assert record["transfer"]["amount"] == "18446744073709551615"
    assert payer.pay(1, 999_999, 5)["state"] == "returned"
    assert ledger.get(f"/v1/payments/{payer.number}/2").json()["state"] == "unused"
    assert payer.cancel(2)["state"] == "cancelled"
    assert payer.pay(2, 1, 5)["state"] == "conflict"
    assert payer.cancel(1)["record"]["kind"] == "sent"
    batch = ledger.sign(payer.key, b"orders", [struct.pack("<B2Q", 1, payer.number, 3)])
    batch["orders"] = [{"kind": "cancel", "payer": payer.number, "nonce": 3}]
    assert ledger.settle("/v1/payments", batch)["payments"][0]["state"] == "cancelled"
    assert payer.balance() == "10"


def test_refusals_say_why_and_whether_to_try_again(ledger):
    payer = ledger.open(0, funds=10)
    good = payer.orders([0], 1, 5)

    def send(body, **options):
        return problem(ledger.post("/v1/payments", body, **options))

    assert send({**good, "signature": "00" * 64}) == (400, "refused", "bad_signature")
    assert send({**good, "orders": [{**good["orders"][0], "amount": 5}]})[2] == "malformed"
    assert send({**good, "orders": [{**good["orders"][0], "kind": "cancel"}]})[2] == "malformed"
    assert send({**good, "wait_fro": "final"}) == (400, "refused", "malformed")
    assert send(good, token=ledger.kedge("token", "read")) == (403, "refused", "forbidden")
    assert send(good, token="kedge_00") == (401, "refused", "token_malformed")
    assert problem(requests.get(ledger.url("/v1/ledger"))) == (401, "refused", "token_missing")
    assert problem(ledger.get("/v1/accounts/999999")) == (404, "refused", "no_such_account")
    assert problem(ledger.get("/v1/shards/7/feed/events")) == (400, "refused", "malformed")
    assert problem(ledger.get("/v1/nothing"))[0] == 404

    early = ledger.post("/v1/payments", payer.orders([3], 1, 5))
    assert problem(early) == (409, "refused", "nonce_gap")
    assert (early.json()["nonce"], early.headers["Retry-After"]) == (0, "1")
    assert payer.balance() == "10"


def test_every_route_refuses_a_query_parameter_that_it_does_not_know(ledger):
    paths = ledger.get("/v1/openapi.json").json()["paths"]
    routes = [(method, re.sub("{.*?}", "0", path)) for path in paths for method in paths[path]]
    others = ["/", "/console/main.js", "/console/overview", "/livez", "/readyz", "/metrics"]
    for method, path in [*routes, *(("get", it) for it in [*others, "/v1/openapi.json"])]:
        url, headers = ledger.url(path), {"Authorization": f"Bearer {ledger.token}"}
        answer = requests.request(method, f"{url}?sort=desc", headers=headers, stream=True)
        assert answer.status_code == 400, path
        assert problem(answer) == (400, "refused", "malformed")
        assert "`sort`" in answer.json()["detail"], path
    assert ledger.get("/v1/shards/0/feed?from=0.0&limit=1").status_code == 200
    assert ledger.get("/v1/shards/0/feed/events?limit=1", stream=True).status_code == 400


def test_a_call_succeeds_only_if_its_money_got_as_far_as_it_asked(ledger):
    payer, far = ledger.open(0, funds=10), ledger.open(1).number

    def send(nonces, payee, amount, wait_for="credited", timeout_ms=60_000):
        body = payer.orders(nonces, payee, amount, wait_for=wait_for, timeout_ms=timeout_ms)
        response = ledger.post("/v1/payments", body)
        return response.status_code, [it["state"] for it in response.json().get("payments", [])]

    assert send([0], far, 11) == (402, ["declined"])
    assert send([1], 999_999, 5) == (402, ["returned"])
    assert send([1], far, 5) == (409, ["conflict"])
    assert send([2, 3], far, 6) == (409, ["credited", "declined"])
    assert (
        ledger.post("/v1/payments", salted(ledger, payer, payer.key, [4], b"a" * 16)).status_code
        == 402
    )
    with ledger.paused(*(f"shard-1-{seat}" for seat in range(5))):
        eventually(lambda: send([5], far, 1, "acknowledged") == (200, ["in_flight"]))
        eventually(lambda: send([5], far, 1, timeout_ms=500) == (504, ["in_flight"]))
    assert send([5], far, 1) == (200, ["credited"])


def test_a_batch_is_not_atomic(ledger):
    near, far = ledger.open(0, funds=10), ledger.open(1)
    batch = near.orders(range(3), far.number, 6)
    near.pay(0, far.number, 1)
    answers = ledger.settle("/v1/payments", {**batch, "wait_for": "credited"})["payments"]
    assert [it["state"] for it in answers] == ["conflict", "credited", "declined"]


class HedgedKey:
    """An Ed25519 key whose signatures are valid, and never the same twice."""

    ORDER = 2**252 + 27742317777372353535851937790883648493

    def __init__(self, key):
        self.key, self.public_key = key, key.public_key

    def sign(self, message):
        def scalar(key):
            digest = hashlib.sha512(key.private_bytes_raw()).digest()
            return int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254

        fresh = Ed25519PrivateKey.generate()
        point, signer = (it.public_key().public_bytes_raw() for it in (fresh, self.key))
        challenge = int.from_bytes(hashlib.sha512(point + signer + message).digest(), "little")
        response = (scalar(fresh) + challenge * scalar(self.key)) % self.ORDER
        return point + response.to_bytes(32, "little")


def salted(ledger, payer, key, nonces, salt):
    """A transfer of 5 to account 2 for each nonce, each with `salt` behind it."""
    terms = [(2, 5, bytes(16)), (payer.number, 1, salt)]
    rows = [(nonce, *it) for nonce in nonces for it in terms]
    orders = [payer.orders([nonce], *rest)["orders"][0] for nonce, *rest in rows]
    items = [struct.pack("<B4Q16s", 0, payer.number, *row) for row in rows]
    return {"orders": orders, **ledger.sign(key, b"orders", items)}


def test_a_salted_transfer_that_is_signed_again_is_still_the_callers_own(ledger):
    payer = ledger.open(0, funds=10)
    batches = [
        salted(ledger, payer, HedgedKey(payer.key), [0], it * 16) for it in (b"a", b"a", b"b")
    ]
    answers = [ledger.settle("/v1/payments", it)["payments"][0] for it in batches]
    assert [it["state"] for it in answers] == ["credited", "credited", "conflict"]


def test_a_transfer_with_no_salt_and_no_reference_is_neither_made_nor_told_of_a_salted_one(ledger):
    payer = ledger.open(0, funds=20)
    for nonces in [0], [0, 1]:
        answer = ledger.post("/v1/payments", payer.orders(nonces, 2, 5, bytes(16)))
        assert problem(answer) == (400, "refused", "malformed")
        assert "no salt and no reference" in answer.json()["detail"]
    assert payer.balance() == "20"

    ledger.settle("/v1/payments", salted(ledger, payer, payer.key, [0], b"a" * 16))
    assert payer.pay(0, 2, 5, reference=bytes(16))["state"] == "lookalike"
    assert payer.pay(0, 2, 6, reference=bytes(16))["state"] == "conflict"
    assert ledger.post("/v1/payments", payer.orders([0, 1], 2, 5, bytes(16))).status_code == 400
    assert payer.balance() == "15"


def test_a_batch_whose_salts_would_not_count_is_refused(ledger):
    payer = ledger.open(0, funds=10)
    answer = ledger.post("/v1/payments", salted(ledger, payer, payer.key, [0, 1], b"a" * 16))
    assert answer.status_code == 400
    assert (problem(answer), payer.balance()) == ((400, "refused", "malformed"), "10")


def test_a_payment_that_may_have_been_taken_is_unknown_and_never_refused(ledger):
    payer = ledger.open(1, funds=10)
    # This leaves the node with an open stream to the leader, so the next order really is sent.
    payer.pay(0, 1, 1)
    with ledger.paused(*(f"shard-1-{seat}" for seat in range(5))):
        lost = ledger.post("/v1/payments", payer.orders([1], 1, 2, timeout_ms=500))
        assert problem(lost) == (504, "unknown", "unknown")
        assert problem(ledger.post("/v1/balances", {"accounts": [1]}))[:2] == (503, "refused")
    assert payer.pay(1, 1, 2)["state"] == "credited"
    assert payer.balance() == "7"


def test_a_cursor_of_another_ledger_is_refused_for_good(ledger):
    for path in ["/v1/accounts/0/statement", "/v1/shards/0/feed", "/v1/shards/0/feed/events"]:
        own = ledger.get(path.removesuffix("/events")).json()["next"]
        place, mark = own.split("@")
        other = f"{place}@{int(mark, 16) ^ 1:016x}"
        problem = ledger.get(path, params={"from": other}).json()
        assert (problem["status"], problem["reason"]) == (400, "other_ledger")
        assert "retry_after_ms" not in problem


def test_a_cursor_of_another_account_or_shard_is_refused_for_good(ledger):
    for source, path in [
        ("/v1/accounts/1/statement", "/v1/accounts/3/statement"),
        ("/v1/shards/1/feed", "/v1/shards/0/feed"),
        ("/v1/shards/1/feed", "/v1/shards/0/feed/events"),
    ]:
        problem = ledger.get(path, params={"from": ledger.get(source).json()["next"]}).json()
        assert (problem["status"], problem["reason"]) == (400, "malformed")
        assert "would skip records" in problem["detail"]


def test_a_statement_with_no_lines_gives_the_balance_that_was_brought_forward(ledger):
    page = ledger.get("/v1/accounts/77/statement").json()
    assert (page["lines"], page["brought_forward"]) == ([], "1000000")
    assert page["begins_at_restore"] is False


def test_cursors_give_each_line_of_the_largest_batch_once(ledger):
    payer = ledger.open(0, funds=4096)
    batch = payer.orders(range(4096), 2, 1, timeout_ms=60_000)
    assert len(ledger.settle("/v1/payments", batch)["payments"]) == 4096
    balances, page = [], {"next": "0.0", "more": True}
    while page["more"]:
        query = {"from": page["next"], "limit": 1000}
        page = ledger.get(f"/v1/accounts/{payer.number}/statement", params=query).json()
        assert len(page["lines"]) <= 1000
        balances += [int(line["balance"]) for line in page["lines"]]
    assert balances == [0, *range(4096, -1, -1)]


def events(response):
    """The fields of each server-sent event."""
    assert response.headers["Content-Type"] == "text/event-stream"
    fields = {}
    for line in response.iter_lines(chunk_size=None, decode_unicode=True):
        if line and not line.startswith(":"):
            fields.update([line.split(": ", 1)])
        elif not line and fields:
            yield fields
            fields = {}


def test_the_feed_resumes_at_another_node_with_nothing_missed_or_repeated(ledger):
    payer = ledger.open(1, funds=10)
    seen, headers = [], {}
    for nonce, node in enumerate(["main-0", "shard-0-2", "main-4"]):
        payer.pay(2 * nonce, 1, 1)
        path = "/v1/shards/1/feed/events?from=0.0"
        with ledger.get(path, node=node, headers=headers, stream=True) as response:
            last = payer.pay(2 * nonce + 1, 1, 1)["record"]["place"]
            for event in events(response):
                seen += [record["place"] for record in json.loads(event["data"])["records"]]
                headers = {"Last-Event-ID": event["id"]}
                if last in seen:
                    break
    whole = ledger.get("/v1/shards/1/feed?limit=4096").json()
    assert seen == [record["place"] for record in whole["records"]]


def test_evidence_checks_offline_and_agrees_with_anchored_balances(ledger, tmp_path):
    payer = ledger.open(0, funds=10)
    payer.pay(0, 1, 4)
    for path in f"/v1/payments/{payer.number}/0/arrival", f"/v1/accounts/{payer.number}":
        answer = eventually(partial(ledger.get, f"{path}/evidence")).json()
        (tmp_path / "evidence").write_bytes(bytes.fromhex(answer["evidence"]))
        assert str(payer.number) in ledger.kedge("verify", tmp_path / "evidence")
    query = {"accounts": [payer.number, 999_999], "anchored_height": answer["anchored_height"]}
    found, missing = ledger.post("/v1/balances", query).json()["standings"]
    assert (found["balance"], answer["account"]["balance"], missing["exists"]) == ("6", "6", False)


def test_both_versions_of_http_work_over_tls_under_either_name(ledger):
    for version, name in ("1.1", "kedge.internal"), ("2", "shard-0-1"):
        command = ["curl", "--silent", "--show-error", "--noproxy", "*", f"--http{version}"]
        command += ["--cacert", ledger.authority, "--oauth2-bearer", ledger.token]
        command += ["--connect-to", f"::{ledger.addresses['shard-0-1']}"]
        command += ["--write-out", "\n%{http_version}", f"https://{name}/v1/ledger"]
        body, spoken = subprocess.check_output(command, text=True, timeout=PATIENCE).split("\n")
        assert (json.loads(body)["ledger_id"], spoken) == (ledger.id.hex(), version)


def test_a_statement_goes_newest_first_between_times_and_as_csv(ledger):
    payer = ledger.open(0, funds=2000)
    ledger.settle("/v1/payments", payer.orders(range(1100), 2, 1))
    path = f"/v1/accounts/{payer.number}/statement"
    page = ledger.call("GET", f"{path}?order=desc&limit=2&since=2020-01-01").json()
    assert [(it["change"], it["balance"]) for it in page["lines"]] == [("-1", "900"), ("-1", "901")]
    assert (page["brought_forward"], page["more"]) == ("902", True)
    assert ledger.call("GET", f"{path}?before=2020-01-01").json()["lines"] == []
    assert ledger.call("GET", f"{path}?since=2020-01-01T10:00:00").status_code == 400

    header, _opened, *rows = ledger.call("GET", f"{path}.csv").text.splitlines()
    assert header.endswith(",change,balance")
    assert [int(row.split(",")[-1]) for row in rows] == list(range(2000, 899, -1))
    request = {"accounts": [payer.number], "before": "2020-01-01"}
    then = ledger.call("POST", "/v1/balances", json=request).json()
    # Heights 1 and 2 give a new ledger its currencies, and anchor no block.
    assert (then["anchored_height"], then["standings"][0]["exists"]) == (2, False)
