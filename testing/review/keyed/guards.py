"""Calls that a teller must turn away. The judge also sees to it that none of them paid."""

import time

from .callers import new_key, new_leg
from .cast import RICH
from .tellers import Json, Tellers, insist


def try_all(tellers: Tellers) -> None:
    own, other = RICH[:2]

    def content(payer: int) -> Json:
        return {"from": str(payer), **new_leg(payer), "to": str(RICH[2])}

    def expect(ids: str, entry: Json, *due: object) -> None:
        got = entry["code"], entry["reply"].get("reason")
        tellers.record.expect(got == due, ids, f"a call should have got {due}", entry)

    def batch(*contents: Json, token: str | None = None) -> Json:
        body = {"transfers": [{"key": new_key(), **it} for it in contents]}
        return insist(lambda: tellers.batch(body, None, token=token))

    def pay(payer: int, token: str, call: str | None = None) -> Json:
        key, body = new_key(), content(payer)
        return insist(lambda: tellers.pay(key, body, call, token=token))

    brief = tellers.issue("pay", "--expires-in", "1s")["token"]
    expiry = time.monotonic() + 2
    payer = tellers.issue("pay", "--accounts", own)["token"]
    reader = tellers.issue("read", "--accounts", own)["token"]
    expect("B35", pay(own, payer, "transfer"), 200, None)
    expect("B35", insist(lambda: tellers.balance(own, token=reader)), 200, None)
    for entry in [
        pay(other, payer),
        pay(own, reader),
        insist(lambda: tellers.cancel(own, "key", {}, None, token=payer)),
        insist(lambda: tellers.balance(own, None, token=payer)),
        insist(lambda: tellers.balance(other, None, token=reader)),
        insist(lambda: tellers.status(other, "key", None, token=reader)),
    ]:
        expect("B35", entry, 403, "forbidden")
    expect("B35 D101", batch(content(own), content(other), token=payer), 403, "forbidden")
    expect("D101", batch(content(own), content(own) | {"amount": "1.5"}), 400, "malformed")
    time.sleep(max(0, expiry - time.monotonic()))
    expect("B35", pay(own, brief), 401, "token_expired")
