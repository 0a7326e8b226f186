"""Answers that were not final, against a scripted ledger that loses them."""

import httpx
import pytest
from test_outcomes import CLUSTER, KEY, READS, TRANSFER, problem, scripted

import kedge


def answer(state, time_us, is_final=False):
    record = {"kind": "paid", "shard": 0, "place": "1.0", "time_us": time_us}
    payment = {"state": state, "is_final": is_final, "record": record}
    return httpx.Response(200, json={"payments": [payment]})


def test_each_submit_asks_again_until_the_answer_is_final():
    client, sent = scripted(answer("credited", 1), answer("credited", 2, is_final=True))
    signed = client.sign(KEY, TRANSFER)
    times = [client.submit(signed, "credited")[0].record.time_us for _ in range(3)]
    assert (times, len(sent)) == ([1, 2, 2], 2)


@pytest.mark.parametrize(
    ("later", "failure"),
    [(answer("declined", 2), kedge.Declined), (problem(409, "refused", "nonce_gap"), kedge.Unknown)],
)
def test_a_lost_credit_is_not_reported_again(later, failure):
    client, _ = scripted(answer("credited", 1), later)
    signed = client.sign(KEY, TRANSFER)
    client.submit(signed, "credited")
    with pytest.raises(failure):
        client.submit(signed, "credited")


def losing(*reads, is_restored=False):
    """A client whose writes are acknowledged and not final, and whose feed has these records."""
    reads, writes = list(reads), []

    def reply(request):
        if request.url.path in READS:
            return httpx.Response(200, json=READS[request.url.path])
        if request.url.path == "/v1/shards/0/feed":
            if is_restored and request.url.params["from"] != "1.0@" + "00" * 8:
                return problem(400, "refused", "other_ledger")
            return httpx.Response(200, json={"records": reads.pop(0), "next": "2.0", "more": False})
        writes.append(request)
        paid = answer("credited", 1)
        is_cancel = request.url.path.endswith("cancel")
        return httpx.Response(200, json=paid.json()["payments"][0]) if is_cancel else paid

    return kedge.Client(CLUSTER, timeout=5, transport=httpx.MockTransport(reply)), writes


KEPT = [answer("credited", 1).json()["payments"][0]["record"]]
UNUSED, FINAL = [], [{**KEPT[0], "anchored_height": 1}]


def test_a_wait_that_outlasts_a_loss_does_not_send_the_lost_order_again():
    client, writes = losing(KEPT, UNUSED)
    with pytest.raises(kedge.Unknown, match="has lost"):
        client.submit(client.sign(KEY, TRANSFER))
    assert len(writes) == 2


def test_a_restored_ledger_is_asked_about_finality_with_a_cursor_that_it_takes():
    assert losing(KEPT, FINAL, is_restored=True)[0].cancel(KEY, 1, 0).is_final


def test_a_cancellation_names_no_winner_that_can_still_be_lost():
    assert losing(KEPT, FINAL)[0].cancel(KEY, 1, 0).is_final
    assert not losing()[0].cancel(KEY, 1, 0, "acknowledged").is_final
    with pytest.raises(kedge.Unknown, match="has lost"):
        losing(KEPT, UNUSED)[0].cancel(KEY, 1, 0)


def test_a_wallet_takes_a_lost_nonce_and_does_not_send_the_lost_payment_again():
    client, sent = scripted(answer("credited", 1), answer("credited", 2))
    wallet = kedge.Wallet(client, 1, KEY)
    for amount in (3, 4):
        wallet.pay(2, amount, wait_for="credited")
    assert [(it["nonce"], it["amount"]) for _, [it, _salt] in sent] == [(0, "3"), (0, "4")]


def test_a_bill_gets_its_nonce_only_once_the_orders_below_it_are_final():
    record = {"kind": "cancelled", "shard": 0, "place": "1.0", "time_us": 1, "payer": 1, "nonce": 0}

    def read(request):
        if request.url.path == "/v1/accounts/1":
            return httpx.Response(200, json={**READS["/v1/accounts/1"], "nonce": 1})
        lines = [{"record": record, "balance": "9"}]
        return httpx.Response(200, json={"lines": lines, "next": "2.0", "more": False})

    client = kedge.Client(CLUSTER, timeout=2, transport=httpx.MockTransport(read))
    bill = kedge.Transfer(payer=1, nonce=0, payee=2, amount=3, reference="rent")
    with pytest.raises(kedge.ReadFailed, match="not final yet"):
        client.transfer_for(bill)
    record["anchored_height"] = 1
    assert client.transfer_for(bill).nonce == 1


def repaid(back):
    """A client whose payer has paid a bill to account 2, and has the money `back`. Also its records and writes."""
    terms = {"payer": 1, "nonce": 0, "payee": 2, "amount": "3", "reference": b"rent".ljust(16, b"\0").hex()}
    first = {"kind": "paid", "shard": 0, "place": "1.0", "time_us": 1, "anchored_height": 1, "transfer": terms}
    returned = {"kind": "received", "delivery": "refunded", "transfer": terms}
    released = {"kind": "paid", "transfer": terms | {"payer": 2, "payee": 1}}
    second = {"shard": 0, "place": "2.0", "time_us": 2} | (released if back == "released" else returned)
    records, writes = [first, second], []
    role = {"terms": {"role": "hold"}} if back == "released" else {}

    def reply(request):
        path = request.url.path
        if request.method == "POST":
            writes.append(request)
            return answer("credited", 3, is_final=True)
        answers = READS | {
            "/v1/accounts/1": READS["/v1/accounts/1"] | {"nonce": 1},
            "/v1/accounts/2": READS["/v1/accounts/1"] | role,
            "/v1/payments/2/0": {"state": "credited", "is_final": False, "hold_change": {"left": "0", "captures": []}},
            "/v1/accounts/1/statement": {"lines": [{"record": it, "balance": "9"} for it in records]},
            "/v1/shards/0/feed": {"records": records[1:]},
        }
        return httpx.Response(200, json=answers[path] | {"next": "3.0", "more": False})

    return kedge.Client(CLUSTER, timeout=2, transport=httpx.MockTransport(reply)), records, writes


@pytest.mark.parametrize("back", ["returned", "released"])
def test_a_bill_is_sent_again_only_while_its_money_is_back_for_good(back):
    client, records, writes = repaid(back)
    bill = kedge.Transfer(payer=1, nonce=0, payee=2, amount=3, reference="rent")
    with pytest.raises(kedge.ReadFailed, match="not final yet"):
        client.transfer_for(bill)
    records[1]["anchored_height"] = 2
    saved = client.transfer_for(bill).model_dump_json()

    def submit():
        return client.submit(client.sign(KEY, kedge.Transfer.model_validate_json(saved)))

    assert (submit()[0].state, len(writes)) == ("credited", 1)
    # A signed loss takes final records too.
    del records[1]
    with pytest.raises(kedge.Unknown, match="has lost"):
        submit()
    assert len(writes) == 1


def opening(results, exists):
    """A client whose openings get these `results` in turn, and which finds the account final or not."""

    def reply(request):
        if request.url.path == "/v1/accounts":
            return httpx.Response(200, json={"results": [results.pop(0)], "height": 1})
        standings = [{"exists": exists, "balance": "0", "nonce": 0}]
        balances = {"anchored_height": 1, "standings": standings}
        return httpx.Response(200, json=READS.get(request.url.path, balances))

    return kedge.Client(CLUSTER, timeout=2, transport=httpx.MockTransport(reply))


def test_an_account_is_called_open_only_once_it_is_its_owners_for_good():
    asked = kedge.Opening(account=7, owner=KEY.public)
    assert opening(["open"], False).open_accounts(KEY, asked, wait_for="acknowledged") == [True]
    with pytest.raises(kedge.Unknown, match="not final"):
        opening(["open"], False).open_accounts(KEY, asked)
    assert opening(["open", "open"], True).open_accounts(KEY, asked) == [True]
    assert opening(["open", "taken"], True).open_accounts(KEY, asked) == [False]
