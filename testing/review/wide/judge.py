"""What a rebuild may take back, and the judgement of rebuilds, the store and webhooks."""

from collections import defaultdict
from collections.abc import Callable

from ..keyed.case import Case
from ..keyed.falsify import Copy
from ..keyed.market.readers import digest
from ..keyed.tellers import Json

NO_ANSWER: Json = {"code": None, "reply": None, "outcome": "unknown"}
UNKNOWN: Json = {"status": 504, "reason": "unknown", "outcome": "unknown", "retry_after_ms": 0}
#: The calls whose answers can rest on blocks that are not final.
UNPROVED = {"transfer", "cancel key", "read key", "read transfer", "balance", "pay", "new owner"}
UNPROVED |= {"deal", "cancel deal", "sign up", "account", "hold", "refunds"}


def without_what_may_be_lost(entries: list[Json]) -> list[Json]:
    """A rebuild loses what its shard had acknowledged and not made final, and nothing else.

    Such answers become unknown. Final ones stand, as do those about the other shard's accounts,
    credits there, refusals that call themselves passing, and every answer from the new machines'
    start on.
    """
    for rebuilt in [it for it in entries if it["call"] == "rebuilt"]:
        for entry in entries:
            if rebuilt["began"] <= entry["ended"] <= rebuilt["ended"]:
                forgive(entry, rebuilt["spared"])
    return entries


def forgive(entry: Json, spared: list[int]) -> None:
    body, reply = entry.get("body") or {}, entry.get("reply") or {}

    def lasting_credits(answer: Json) -> list[bool]:
        """For each leg: whether the other shard has credited it, which it does only once final."""
        legs = answer.get("transfer", answer).get("legs", [])
        return [it.get("status") == "credited" and it["to"] in map(str, spared) for it in legs]

    def stands(payer: object, answer: Json) -> bool:
        is_refusal = answer.get("outcome") == "refused" and "retry_after_ms" in answer
        is_final = answer.get("transfer", answer).get("is_final") or any(lasting_credits(answer))
        return bool(is_refusal or is_final or str(payer) in map(str, spared))

    # The debit can be final while the credit that the answer shows is not.
    entry["may_lose_credits"] = not all(lasting_credits(reply) or [False])
    if entry["call"] == "batch" and entry["code"] == 200:
        for at, (item, it) in enumerate(zip(body["transfers"], reply["transfers"], strict=True)):
            if not stands(item["from"], it.get("error", it)):
                reply["transfers"][at] = {"key": item["key"], "error": UNKNOWN}
    elif entry["call"] in UNPROVED:
        waited = entry.get("body") is not None and entry["code"] in (200, 402)
        waited = waited and body.get("wait_for", "settled") in ("final", "settled")
        payer = body.get("from") or entry.get("payer") or entry.get("account")
        if not waited and not stands(payer, reply):
            entry.update(NO_ANSWER, lost=reply)


def judge(entries: list[Json]) -> Case:
    case = Case(entries)
    if case.calls["all events"]:
        check_rebuilds(case)
        check_store(case)
        for it in case.calls["webhooks ended"]:
            check_webhooks(case, it["accounts"])
    return case


def check_rebuilds(case: Case) -> None:
    records = (it for feed in case.calls["feed"] for it in feed["records"])
    paid = {it["transfer"]["reference"] for it in records if it["kind"] in ("paid", "sent")}
    for it in case.calls["waited"]:
        holds = not it["is_told_paid"] or it["reference"] in paid
        what = f"a {it['client']} called a lost payment final or credited"
        case.need("D120", holds, what, it, it["ended"])
    for it in case.calls["old machine"]:
        holds = not it["is_acknowledged"] or it["reference"] in paid
        case.need("D77", holds, "an old machine acknowledged a payment", it, it["ended"])
        holds = holds or not it["is_final"]
        case.need("B58 D121", holds, "an old machine made a payment final", it, it["ended"])
    for it in case.calls["old read"]:
        holds = (
            it["outcome"] != "answered" or it["reply"]["account"]["account"]["nonce"] > it["used"]
        )
        case.need("D7 D77", holds, "an old machine gave a stale read", it, it["ended"])
    names: dict[str, str] = {}
    for it in case.calls["opening"] + case.calls["sign up"]:
        if it["code"] == 200:
            holds = names.setdefault(it["reply"]["id"], it["body"]["name"]) == it["body"]["name"]
            case.need("D127", holds, "two names got one number", it, it["ended"])
    for it in case.calls["old id"]:
        was, now = ([leg["reference"] for leg in it[at].get("legs", [])] for at in ("was", "reply"))
        holds = now == was or it["code"] == 404
        case.need("D128", holds, "a lost id names another transfer", it, it["ended"])
    last = max((it["ended"] for it in case.calls["rebuilt"]), default=0)
    for it in case.calls["transfer"]:
        reply = it["reply"] or {}
        is_settled = reply.get("is_final") or "wait_for" not in it["body"]
        if it["ended"] < last and is_settled and reply.get("status") == "credited":
            holds = all(leg["reference"] in paid for leg in reply["legs"])
            case.need("B6 B61", holds, "a rebuild lost a final payment", it, it["ended"])


def check_store(case: Case) -> None:
    finals = [it for it in case.calls["transfer"] if (it["reply"] or {}).get("is_final")]
    finals = [it for it in finals if not it["reply"]["replayed"]]
    for fault in case.calls["store failed"]:
        holds = any(fault["began"] < it["began"] < it["ended"] < fault["ended"] for it in finals)
        case.need("B59 D122", holds, "nothing became final without the store", fault)


def check_webhooks(case: Case, accounts: list[str]) -> None:
    events = case.calls["all events"][0]["events"]
    events = [it for it in events if it["data"]["account"] in accounts]
    digests = {it["id"]: digest(it) for it in events}
    firsts: dict[str, float] = {}
    for it in case.calls["webhook"]:
        holds = it["due"] in it["signature"].split() and digests.get(it["id"]) == it["digest"]
        case.need("B57", holds, "a webhook is not a signed, true event", it, it["ended"])
        if it["code"] == 204:
            firsts.setdefault(it["id"], it["ended"])
    latest: defaultdict[str, float] = defaultdict(float)
    for it in events:
        if case.need("B57", it["id"] in firsts, "an event was never delivered", it):
            account, when = it["data"]["account"], firsts[it["id"]]
            case.need("D123", when > latest[account], "webhooks are out of order", it, when)
            latest[account] = when


class Forgery(Copy):
    UNREAD = ("deal", "cancel deal", "whole feed", "batch", "read events", "page")


def a_lost_payment_called_final(forgery: Forgery) -> None:
    next(forgery.calls("waited")).update(is_told_paid=True, reference="ff" * 16)


def an_old_machine_acknowledges(forgery: Forgery) -> None:
    next(forgery.calls("old machine")).update(is_acknowledged=True, reference="ff" * 16)


def an_old_machine_anchors(forgery: Forgery) -> None:
    an_old_machine_acknowledges(forgery)
    next(forgery.calls("old machine"))["is_final"] = True


def an_old_machine_reads(forgery: Forgery) -> None:
    next(forgery.calls("old read")).update(
        outcome="answered", reply={"account": {"account": {"nonce": 0}}}
    )


def a_number_dealt_twice(forgery: Forgery) -> None:
    replies = (it["reply"] for it in forgery.calls("opening") if it["code"] == 200)
    next(replies)["id"] = next(replies)["id"]


def an_id_used_twice(forgery: Forgery) -> None:
    next(forgery.calls("old id")).update(code=200, reply={"legs": [{"reference": "ff" * 16}]})


def a_final_payment_lost(forgery: Forgery) -> None:
    rebuilt = next(forgery.calls("rebuilt"))
    replies = (it["reply"] for it in forgery.calls("transfer") if it["ended"] > rebuilt["began"])
    reply = next(it for it in replies if it and it.get("is_final") and it["status"] == "credited")
    reply["legs"][0]["reference"] = "ff" * 16


def finality_waits_for_the_store(forgery: Forgery) -> None:
    fault = next(forgery.calls("store failed"))
    for it in forgery.calls("transfer"):
        if it["began"] > fault["began"]:
            it["ended"] = max(it["ended"], fault["ended"])


def a_false_signature(forgery: Forgery) -> None:
    next(forgery.calls("webhook"))["signature"] = "v1,AAAA"


def a_webhook_dropped(forgery: Forgery) -> None:
    name = next(forgery.calls("webhook"))["id"]
    for it in forgery.calls("webhook"):
        it["code"] = 500 if it["id"] == name else it["code"]


def webhooks_in_reverse(forgery: Forgery) -> None:
    for it in forgery.calls("webhook"):
        it["ended"] = 1e12 - it["ended"]


LIES: dict[Callable[[Forgery], None], str] = {
    a_lost_payment_called_final: "D120",
    an_old_machine_acknowledges: "D77",
    an_old_machine_anchors: "D121",
    an_old_machine_reads: "D7",
    a_number_dealt_twice: "D127",
    an_id_used_twice: "D128",
    a_final_payment_lost: "B61",
    finality_waits_for_the_store: "D122",
    a_false_signature: "B57",
    a_webhook_dropped: "B57",
    webhooks_in_reverse: "D123",
}
