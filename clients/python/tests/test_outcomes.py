"""Refused is told from unknown, against nodes whose every answer is scripted."""

import json
from decimal import Decimal
from threading import Event

import certifi
import httpx
import pytest

import kedge

CLUSTER = kedge.Cluster({"a": "a:1", "b": "b:1"}, certifi.where(), "token")
KEY = kedge.Key.generate()
TRANSFER = kedge.Transfer(payer=1, nonce=0, payee=2, amount=3)
READS = {
    "/v1/ledger": {"ledger_id": "00" * 32, "shards": 1, "supply": "9", "bucket_shards": [0]},
    "/v1/accounts/1": {"owner": KEY.public.hex(), "balance": "9", "nonce": 0},
}
OPEN = ("unknown", "refused", "in_flight")


def problem(status, outcome, reason, **more):
    return httpx.Response(status, json={"outcome": outcome, "reason": reason, "detail": "", **more})


def states(*states, is_final=True):
    payments = [{"state": state, "is_final": is_final and state not in OPEN} for state in states]
    return httpx.Response(200, json={"payments": payments})


FULL = problem(429, "refused", "queue_full", retry_after_ms=1)
REVOKED = problem(401, "refused", "token_revoked")
DOUBTS = {
    "the node does not know": problem(504, "unknown", "unknown"),
    "a proxy's error": httpx.Response(503, text="no upstream"),
    "a broken connection": httpx.ReadError("reset"),
    "a broken write": httpx.WriteError("reset"),
    "a garbled answer": httpx.Response(200, text='{"payments": [{"sta'),
    "an unknown state": states("unknown"),
}


def scripted(*script, feed=()):
    """A client whose submissions get these answers in turn, and the list of what it sent."""
    script, sent = list(script), []

    def answer(request):
        if request.url.path in READS:
            return httpx.Response(200, json=READS[request.url.path])
        if request.url.path.endswith("/feed"):
            return httpx.Response(200, json={"records": feed, "next": "2.0", "more": False})
        sent.append((request.url.host, json.loads(request.content)["orders"]))
        step = script.pop(0)
        if isinstance(step, Exception):
            raise step
        return step() if callable(step) else step

    return kedge.Client(CLUSTER, transport=httpx.MockTransport(answer)), sent


def test_it_is_refused_if_every_attempt_was_refused_or_never_sent():
    client, sent = scripted(FULL, httpx.ConnectError("down"), REVOKED)
    with pytest.raises(kedge.Refused, match="token_revoked"):
        client.submit(client.sign(KEY, TRANSFER))
    assert sent[0] == sent[2] and sent[0][0] != sent[1][0]


@pytest.mark.parametrize("doubt", DOUBTS)
def test_one_unknown_attempt_is_never_forgotten(doubt):
    client, _ = scripted(DOUBTS[doubt], FULL, REVOKED, REVOKED, states("credited"))
    signed = client.sign(KEY, TRANSFER)
    for _ in range(2):
        with pytest.raises(kedge.Unknown):
            client.submit(signed)
    assert client.submit(signed)[0].state == "credited"


def test_what_was_acknowledged_is_never_again_in_doubt():
    client, _ = scripted(states("in_flight", "unknown"), states("unknown", "declined"), REVOKED)
    signed = client.sign(KEY, TRANSFER, TRANSFER.model_copy(update={"nonce": 1}))
    with pytest.raises(kedge.Pending):
        client.submit(signed)
    assert [payment.state for payment in signed.payments] == ["in_flight", "declined"]


def batch(client):
    return client.sign(KEY, TRANSFER, TRANSFER.model_copy(update={"payer": 4}))


@pytest.mark.parametrize(
    ("script", "failure", "second"),
    [
        ([states("in_flight", "refused"), states("credited", "refused")], "PartlyPaid", "refused"),
        ([states("credited", "in_flight"), states("credited", "refused")], "Pending", "in_flight"),
        ([states("credited", "unknown"), states("credited", "refused")], "Unknown", "unknown"),
        ([httpx.ReadError("reset"), states("credited", "refused")], "Unknown", "unknown"),
        ([states("in_flight", "refused"), httpx.ReadError("reset")], "Unknown", "unknown"),
    ],
)
def test_one_order_of_a_batch_is_refused_only_if_every_attempt_says_so(script, failure, second):
    client, _ = scripted(*script, REVOKED)
    signed = batch(client)
    with pytest.raises(getattr(kedge, failure)):
        client.submit(signed)
    assert signed.payments[1].state == second


def test_a_cancellation_that_is_refused_leaves_the_payment_unknown():
    transport = httpx.MockTransport(
        lambda it: REVOKED if it.method == "POST" else httpx.Response(200, json=READS[it.url.path])
    )
    with pytest.raises(kedge.Unknown, match="token_revoked"):
        kedge.Client(CLUSTER, transport=transport).cancel(KEY, 1, 0)


def test_a_call_that_never_returns_does_not_hold_the_caller():
    client, _ = scripted(Event().wait)
    with pytest.raises(kedge.Unknown):
        client.submit(client.sign(KEY, TRANSFER), timeout=1)


def test_a_wallet_reuses_a_refused_nonce_but_sees_an_unknown_one_through():
    doubt, credited = DOUBTS["a broken connection"], states("credited")
    client, sent = scripted(REVOKED, doubt, REVOKED, REVOKED, credited, credited)
    wallet = kedge.Wallet(client, 1, KEY)
    for amount, failure in [(1, kedge.Refused), (2, kedge.Unknown), (3, kedge.Refused)]:
        with pytest.raises(failure):
            wallet.pay(2, amount)
    assert wallet.pay(2, 4).state == "credited"
    orders = [(order["nonce"], order["amount"]) for _, [order, _salt] in sent]
    assert orders == [(0, "1"), *[(0, "2")] * 4, (1, "4")]


def lost_to(kind):
    record = {"kind": kind, "shard": 0, "place": "1.0", "time_us": 0}
    payment = {"state": "conflict", "is_final": False, "record": record}
    return httpx.Response(200, json={"payments": [payment, payment]})


def test_a_wallet_takes_the_next_nonce_after_a_conflict_but_not_after_a_cancellation():
    doubt = DOUBTS["a broken connection"]
    client, sent = scripted(doubt, lost_to("paid"), states("credited"), lost_to("cancelled"))
    wallet = kedge.Wallet(client, 1, KEY)
    assert wallet.pay(2, 3).state == "credited"
    assert [order["nonce"] for _, [order, _salt] in sent] == [0, 0, 1]
    assert sent[0][1] == sent[1][1]
    with pytest.raises(kedge.Conflict):
        wallet.pay(2, 3)


@pytest.mark.parametrize(
    ("kinds", "is_batch"),
    [("cancelled paid requested", True), ("cancelled cancelled paid requested", False)],
)
def test_a_wallet_takes_the_next_nonce_after_a_batch_has_taken_its_own(kinds, is_batch):
    taken = lost_to("cancelled")
    record = taken.json()["payments"][0]["record"]
    feed = [{**record, "kind": kind, "records": 1} for kind in kinds.split()]
    wallet = kedge.Wallet(scripted(taken, states("credited"), feed=feed)[0], 1, KEY)
    if is_batch:
        assert wallet.pay(2, 3).state == "credited"
    else:
        with pytest.raises(kedge.Conflict):
            wallet.pay(2, 3)


def test_by_default_a_credit_is_not_reported_until_it_is_final():
    early = states("credited", is_final=False)
    client, _ = scripted(early, early, states("credited"))
    assert kedge.Wallet(client, 1, KEY).pay(2, 5).is_final

    client, _ = scripted(early, REVOKED)
    with pytest.raises(kedge.Pending):
        kedge.Wallet(client, 1, KEY).pay(2, 5)

    client, _ = scripted(early)
    assert not kedge.Wallet(client, 1, KEY).pay(2, 5, wait_for="credited").is_final


@pytest.mark.parametrize("value", [Decimal("12.00"), Decimal(12), "1.000", "12", 12.0, True])
@pytest.mark.parametrize("field", ["payer", "nonce", "payee", "amount"])
def test_only_an_int_is_taken_for_a_number(field, value):
    with pytest.raises(kedge.InvalidArgument, match=f"{field}: .* is no int"):
        kedge.Transfer(**{"payer": 1, "nonce": 0, "payee": 2, "amount": 5, field: value})


@pytest.mark.parametrize("amount", ['"12.00"', "12.0", "true"])
def test_a_saved_transfer_has_a_whole_amount_too(amount):
    text = '{"payer": 1, "nonce": 0, "payee": 2, "amount": %s}'
    assert kedge.Transfer.model_validate_json(text % '"12"').amount == 12
    with pytest.raises(ValueError, match="is no int"):
        kedge.Transfer.model_validate_json(text % amount)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_files_are_read_as_windows_saves_them(tmp_path, encoding):
    (tmp_path / "key").write_text("07" * 32 + "\r\n", encoding)
    assert kedge.Key.load(tmp_path / "key").public == kedge.Key(bytes([7] * 32)).public
    (tmp_path / "cluster").write_text('authority = "key"\r\ntoken = "é"\r\n[nodes]\r\n', encoding)
    assert kedge.Cluster.load(tmp_path / "cluster").token == "é"


def test_a_wallet_does_not_take_a_twin_for_its_payment_that_a_rebuild_has_lost():
    def after_rebuild():
        is_salted = len(sent[-1][1]) == 2
        return lost_to("sent") if is_salted else states("credited")

    client, sent = scripted(states("in_flight", "conflict"), after_rebuild)
    with pytest.raises(kedge.Conflict):
        kedge.Wallet(client, 1, KEY).pay(2, 5)
