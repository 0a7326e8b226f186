"""Validly signed requests with every field at its edges end no node, and are all answered.

Schemathesis cannot sign, so its orders stop at the gateway. The simulator's hostile client signs, but
starts behind the JSON and the routing that a gateway does for its callers. This covers what is between.
"""

import itertools
import struct

from ledger import eventually

LAST = 2**64 - 1
EDGES = [0, 1, 2**32, 2**63, LAST - 1, LAST]
# The treasury, one on the other shard, one that does not exist, the last, and two that cannot be.
ACCOUNTS = [0, 1, 4095, 2**40 - 1, 2**40, LAST]


def cancel(payer, nonce):
    return {"kind": "cancel", "payer": payer, "nonce": nonce}, struct.pack("<B2Q", 1, payer, nonce)


def pay(payer, nonce, payee, amount):
    order = {"kind": "pay", "payer": payer, "nonce": nonce, "payee": payee, "amount": str(amount)}
    order["reference"] = "ff" * 16
    return order, struct.pack("<B4Q16s", 0, payer, nonce, payee, amount, b"\xff" * 16)


def submit(account, *orders):
    signed = account.ledger.sign(account.key, b"orders", [item for _, item in orders])
    body = {"orders": [order for order, _ in orders], "timeout_ms": 100, **signed}
    return account.ledger.post("/v1/payments", body)


def check_answered(response):
    assert response.status_code != 500, f"{response.request.url}: {response.text}"
    response.json()


def check_unharmed(ledger):
    for name in ledger.nodes:
        assert ledger.get("/livez", node=name).ok
    ledger.kedge("audit")


def next_nonce(account):
    path = f"/v1/accounts/{account.number}"
    return eventually(lambda: (it := account.ledger.get(path)).ok and it.json())["nonce"]


def test_orders_at_the_edges(ledger):
    account = ledger.open(shard=0, funds=1000)
    for payer, nonce in itertools.product([account.number, *ACCOUNTS], EDGES):
        good = cancel(account.number, next_nonce(account))
        check_answered(submit(account, good, cancel(payer, nonce), pay(payer, nonce, payer, LAST)))
        check_answered(submit(account, cancel(payer, nonce), good))
    for payee, amount in itertools.product(ACCOUNTS, EDGES):
        check_answered(submit(account, pay(account.number, next_nonce(account), payee, amount)))
    check_unharmed(ledger)


def test_reads_at_the_edges(ledger):
    account = ledger.open(shard=0, funds=1000)
    account.pay(0, 1, 5)
    for payer, nonce in itertools.product([account.number, *ACCOUNTS], EDGES):
        for part in ["", "/record", "/evidence"]:
            check_answered(ledger.get(f"/v1/payments/{payer}/{nonce}{part}"))
    for height, index, limit in itertools.product(EDGES, [0, 2**32 - 1], [1, 2**32 - 1]):
        paging = {"from": f"{height}.{index}", "limit": limit}
        check_answered(ledger.get("/v1/shards/0/feed", params=paging))
        check_answered(ledger.get(f"/v1/accounts/{account.number}/statement", params=paging))
    # An epoch or a height that is yet to come is waited for, so one of each must do.
    paging = {"from": f"{LAST}:{LAST}.0"}
    check_answered(ledger.get(f"/v1/accounts/{account.number}/statement", params=paging))
    for height in [0, LAST]:
        body = {"accounts": ACCOUNTS[:4], "anchored_height": height}
        check_answered(ledger.post("/v1/balances", body))
    check_unharmed(ledger)
