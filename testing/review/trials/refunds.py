"""A member lies about amounts, and an owner signs payments that only claim to be refunds."""

import itertools
import struct
import threading
from collections.abc import Iterator
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..api import public, until
from ..evidence import VERSION, digest
from ..keyed.tellers import NAMES, Json, insist
from ..promises.liars import Doors
from ..promises.timing import at_once
from ..rpc import Rpc
from .trial import Trial, payment, tried

#: Two such parts exceed the leg. Each lie is as long as the truth in both encodings.
LEG, PART = 100_000_007, 60_000_011
LIES = [(LEG, 200_000_007), (PART, 2_100_011)]
#: How a refund's digest and its second key begin.
DIGEST_MARK, KEY_MARK = b"\xff\xf2", b"\xf1"


def encodings(amount: int) -> list[bytes]:
    """The ledger's own, and protobuf's in four bytes."""
    varint = bytes(amount >> 7 * at & 127 | 128 * (at < 3) for at in range(4))
    return [struct.pack("<Q", amount), varint]


class Liar(Doors):
    """It stands at one member's address, and swaps one amount for another in all its answers."""

    def __init__(self, trial: Trial, node: str) -> None:
        Doors.__init__(self, trial.ledger.folder, trial.api)
        self.lie: tuple[int, ...] = ()
        host, port = trial.api.cluster["nodes"][node].rsplit(":", 1)
        trial.ledger.stop(node)
        listener, behind = trial.ledger.displace(host, int(port))
        trial.ledger.start(node, "--set", 'listen.clients="{}:{}"'.format(*behind))
        self.loop.run_until_complete(self.listen(node, listener, behind))
        self.loop.set_exception_handler(lambda *_: None)  # The member may not be listening yet.
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        trial.ledger.wait()

    def alter(self, body: bytes, way: int) -> bytes:
        if way:
            for true, false in zip(*map(encodings, self.lie), strict=True):
                body = body.replace(true, false)
        return body


def a_member_lies_about_refunds(trial: Trial) -> None:
    """Each member has its turn. If all five tell a lie it must work, or it has shown nothing."""
    payers = itertools.count(10, 2)

    def refund(leg: str, key: str, teller: str | None = None, **body: object) -> Json:
        path, body = f"/v1/transfers/{leg}/refunds", body | {"timeout_ms": 5000}
        return tellers.call("deal", "POST", path, body, key=key, teller=teller)

    def refunded(payer: int) -> int:
        return int(insist(lambda: tellers.balance(payer))["reply"]["balance"]) + LEG - 10**9

    def race(liars: list[Liar], lie: tuple[int, int]) -> tuple[str, int]:
        payer = next(payers)
        body = payment(payer, payer + 1, amount=str(LEG))
        leg = insist(lambda: tellers.pay("leg", body))["reply"]["id"]
        insist(lambda: refund(leg, "first", amount=str(PART)))
        for it in liars:
            it.lie = lie
        at_once(lambda teller: refund(leg, teller, teller, amount=str(PART)), NAMES)
        for it in liars:
            it.lie = ()
        for key in NAMES:
            insist(partial(tellers.cancel, payer + 1, key, {}))
        return leg, payer

    with trial.running(1) as ledger:
        liars = [Liar(trial, it) for it in ledger.members(0)]
        (tellers := trial.tellers).open_for_trial_accounts()
        tellers.token = tellers.issue("read,pay,cancel,refund")["token"]
        for lie in LIES:
            before = sum(it.altered for it in liars)
            for liar in liars:
                leg, payer = race([liar], lie)
                total = refunded(payer)
                trial.expect("D125", total == PART, "the refunds exceed their leg", total)
                insist(partial(refund, leg, "the rest"))
                total = refunded(payer)
                trial.expect("D52", total == LEG, "a lie outlasted its liar", total)
            tried(sum(it.altered for it in liars) > before, "lie by one member")
            tried(refunded(race(liars, lie)[1]) > LEG, "excess when all five lied")


def all_events(trial: Trial, teller: str | None = None) -> Iterator[Json]:
    page: Json = {"more": True, "next": "beginning"}
    while page["more"]:
        path = f"/v1/events?from={page['next']}"
        page = insist(partial(trial.tellers.call, None, "GET", path, teller=teller))["reply"]
        yield from page["events"]


def a_member_lies_about_events(trial: Trial) -> None:
    """Each has its turn with a new block. The last turn is for all five, whose lie must work."""
    payers = itertools.count(10, 2)

    def shown(liars: list[Liar]) -> set[int]:
        payer = next(payers)
        insist(lambda: tellers.pay("leg", payment(payer, payer + 1, amount=str(LEG))))
        for it in liars:
            it.lie = LIES[0]
        events = [it["data"] for teller in NAMES for it in all_events(trial, teller)]
        for it in liars:
            it.lie = ()
        return {int(it["amount"]) for it in events if it.get("from") == str(payer)}

    with trial.running(1) as ledger:
        liars = [Liar(trial, it) for it in ledger.members(0)]
        (tellers := trial.tellers).open_for_trial_accounts()
        tellers.token = tellers.issue("read,pay,events")["token"]
        for liar in liars * 2:
            amounts = sorted(shown([liar]))
            trial.expect("D129", amounts == [LEG], "an event has a false amount", amounts)
        tried(any(it.altered for it in liars), "lie by one member")
        tried(shown(liars) == {LIES[0][1]}, "false event when all five lied")


def claim_refund(trial: Trial, rpc: Rpc, leg: str, position: int, paid: Json) -> None:
    """The owner of an account of shard 0 makes a payment, with a refund's second key."""
    secret = trial.tellers.folder.with_name("custodian.key").read_text()
    owner = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(secret))
    payer, payee, amount = (int(paid[it]) for it in ("from", "to", "amount"))
    leg_payer, leg_nonce = map(int, leg.split("-"))
    key, lane = str(amount), 9000
    request = struct.pack("<Q", payer) + digest(b"kedge/idempotency-key", key.encode())[:16]
    request += b"\1" + KEY_MARK + leg_payer.to_bytes(5) + struct.pack(">QH", leg_nonce, position)
    # The first epoch, no deadline, no metadata, and one step, which pays in the first currency.
    request += struct.pack("<8sQBIIB", DIGEST_MARK, 0, 0, 0, 1, 0)
    request += struct.pack("<QQHQ16x", payer, payee, 0, amount)

    def is_made() -> bool:
        shard, nonce = trial.ledger.status()[0], rpc.read(None, f"/accounts/{lane}")["nonce"]
        batch = struct.pack("<QQHIQI", lane, nonce, 0, 0, shard["sealed"], 1) + request
        signature = owner.sign(
            b"\x0ekedge/requests" + bytes.fromhex(rpc.ledger_id) + VERSION + batch
        )
        signed = batch + bytes.fromhex(public(owner)) + signature + struct.pack("<IBI", 1, 0, 0)
        rpc.call(None, "Node/Submit", {"requests": VERSION + b"\5" + signed}, node=shard["leader"])
        return bool(trial.tellers.status(payer, key)["code"] == 200)

    until(is_made, "a payment that claims to be a refund")


def shown_as_refunds(reply: object) -> Iterator[str]:
    """The amount of everything in a reply that has a `refund_of`."""
    if isinstance(reply, dict):
        if reply.get("refund_of"):
            yield reply.get("amount") or reply["legs"][0]["amount"]
        reply = list(reply.values())
    if isinstance(reply, list):
        for it in reply:
            yield from shown_as_refunds(it)


def payments_claim_to_be_refunds(trial: Trial) -> None:
    """Only the payment of 7 is one. Each claim has an amount of its own, which is also its key."""

    def pay(key: str, amount: int) -> str:
        body = payment(1, 2, amount=str(amount))
        return str(insist(lambda: tellers.pay(key, body))["reply"]["id"])

    def read(path: str) -> Json:
        reply: Json = insist(lambda: tellers.call(None, "GET", path))["reply"]
        return reply

    with trial.running(2) as ledger:
        (tellers := trial.tellers).open_for_trial_accounts()
        tellers.token = tellers.issue("read,pay,events")["token"]
        rpc, leg = Rpc(ledger.cluster_file, trial.record), pay("leg", 100)
        nonce = int(leg.split("-")[1])
        tried(ledger.cli("pay", 1, 2, 10**10).returncode == 3, "declined payment")
        declined, absent = f"1-{nonce + 1}", "1-99"
        claims = [(leg, 2, 1, 7), (leg, 2, 1, 101), (leg, 2, 3, 8), (leg, 4, 1, 9)]
        claims += [(declined, 2, 1, 10), (absent, 2, 1, 11)]
        for position, (claimed, payer, payee, amount) in enumerate(claims):
            claim_refund(trial, rpc, claimed, position, payment(payer, payee, amount=amount))
        insist(lambda: tellers.pay("last", payment(2, 1)))
        by_key = [read(f"/v1/accounts/{it[1]}/keys/{it[3]}") for it in claims]
        views = {
            "by key": by_key,
            "by id": [read(f"/v1/transfers/{it['id']}") for it in by_key],
            "the leg's list": read(f"/v1/transfers/{leg}/refunds"),
            "events": list(all_events(trial)),
        }
        tried("'11'" in str(views["events"]), "event of the last claim")
        for name, view in views.items():
            shown = set(shown_as_refunds(view))
            trial.expect(
                "D126", shown == {"7"}, "these are shown as refunds", (name, sorted(shown))
            )


TRIALS = [a_member_lies_about_refunds, a_member_lies_about_events, payments_claim_to_be_refunds]
