"""Forged signatures among many good ones, on the exchange and on a stream of payments.

A forgery goes just ahead of a good order with its nonce. It is left out of the record, so the checker
objects if it executes, and it objects as ever if a good order is turned away for good.
"""

import hashlib
import itertools
import random
import struct
import time
from collections import Counter
from contextlib import suppress

import grpc

from .api import encode, key_of, public, sign, signing_bytes, transfer, until
from .attacks import GROUP_ORDER
from .books import BUCKETS
from .checker import EXCUSES
from .clients import ATTACKED, NOBODY, WALLETS
from .evidence import VERSION, Reader
from .impostor import flip
from .rpc import Rpc, pay_request, problem

PRIME, SIGN_BIT = 2**255 - 19, 1 << 255
ORDER_EIGHT = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
#: All fourteen spellings of the points of small order.
SMALL_POINTS = [
    (y + bit).to_bytes(32, "little")
    for y in (0, 1, PRIME - 1, PRIME, PRIME + 1, ORDER_EIGHT, PRIME - ORDER_EIGHT)
    for bit in (0, SIGN_BIT)
]
STATES = {"paid": "credited", "sent": "in_flight"}
#: What a member may tell a caller who has to find the leader for itself.
DETOURS = {"elsewhere", "earlier", "wrong_role"}
#: These are sound signatures by another key, as a former owner's are.
STRANGERS = {"a key of small order", "a twisted key"}


def number(data):
    return int.from_bytes(data, "little")


def twisted(point):
    """The point plus the one of order two, which negates both coordinates."""
    y, bit = number(point) % SIGN_BIT, number(point) & SIGN_BIT
    return (PRIME - y + (bit ^ SIGN_BIT)).to_bytes(32, "little")


def scalar_of(key):
    return number(hashlib.sha512(key.private_bytes_raw()).digest()[:32]) & (2**254 - 8) | 2**254


def wire(body):
    """An input of orders in the ledger's own encoding."""
    head = struct.pack("<BBI", 1, 0, len(body["orders"]))
    orders = b"".join(map(encode, body["orders"]))
    return head + orders + bytes.fromhex(body["signer"] + body["signature"])


def unpack(item):
    """The outcome and the reply, as `Pay` would give them, of an answer to one order."""
    if "failure" in item:
        outcome, failure = problem(item["failure"])
        return outcome, None if failure["reason"] in DETOURS else failure
    if run := item.get("run"):
        record = Reader(bytes.fromhex(run["records"]).removeprefix(VERSION)).record()
        answer = {"record": record | {it: run[it] for it in ("shard", "place", "time_us")}}
    elif "elsewhere" in (answer := item["orders"]["answers"][0]):
        return "refused", None
    if not (record := answer.get("record")):
        return "unknown", None
    state = "conflict" if answer.get("conflict") else STATES.get(record["kind"], record["kind"])
    payment = {"state": state, "record": record, "replayed": answer.get("replayed", False)}
    return "answered", {"payments": [payment]}


def has_lost_its_nonce(order, reply):
    """Once a nonce is used, any signer is told what took it, so that a resend outlives a rekey."""
    [payment] = reply.get("payments", [{}])
    if payment.get("state") != "conflict":
        return False
    taker = payment["record"]["transfer"]
    is_same = [taker[it] == order[it] for it in ("payer", "nonce", "amount")]
    return is_same == [True, True, False]


class Forger:
    def __init__(self, ledger, record):
        self.ledger, self.record, self.rpc = ledger, record, Rpc(ledger.cluster_file, record)
        self.key, self.nonce, self.counts = key_of(ATTACKED), 0, Counter()
        self.token_ids = itertools.count(10_000)

    def run(self, over):
        self.misspell()
        for burst in itertools.count(1):
            if over.wait(random.uniform(0, 0.5)):
                break
            with suppress(OSError, ValueError):  # It may be half written.
                self.rpc.reload()
            self.burst(3000 if burst % 16 == 0 else random.choice([3, 7, 16, 60, 200]))
        self.record.write("forged", counts=self.counts)

    def misspell(self):
        """What only the ledger's own encoding can say. Each is signed by the owner, or the operator."""
        order = transfer(ATTACKED, 0, WALLETS[0], 2)
        true, token = wire(self.signed(order)), self.ledger.insist("token", "pay").strip()
        opening = {"account": NOBODY, "owner": public(self.key)}
        body = sign(self.rpc.ledger_id, self.rpc.operator_key(), "openings", [opening])
        inputs = {
            "a byte too many": true + b"\0",
            "a byte too few": true[:-1],
            "another version": b"\2" + true[1:],
            "four billion orders": true[:2] + b"\xff" * 4 + true[6:],
            "no orders": wire(sign(self.rpc.ledger_id, self.key, "orders", [])),
            "no money": wire(self.signed(order | {"amount": "0"})),
            "a payee out of range": wire(self.signed(order | {"payee": 2**40})),
            "an opening": b"\1\1" + wire(body | {"orders": [opening]})[2:],
        }

        def refusal(data):
            asks = {"encoded_submissions": [{"id": 1, "input": data}]}
            reply = self.rpc.call(None, "Node/Exchange", asks, node=self.leader(), token=token)[
                "reply"
            ]
            return reply and reply.get("reason") not in EXCUSES | DETOURS and reply

        for what, data in inputs.items():
            reply = until(lambda: refusal(data), f"an answer to {what}")
            is_refused = reply.get("reason") in (
                "malformed",
                "batch_size",
                "zero_amount",
                "forbidden",
            )
            self.record.expect(is_refused, "attack", f"{what} must be refused", reply)

    def signed(self, order):
        return sign(self.rpc.ledger_id, self.key, "orders", [order])

    def by_hand(self, order, signer, commitment, secret):
        """The owner's signature with a key and a commitment that no library would choose."""
        message = signing_bytes(self.rpc.ledger_id, "orders", [order])
        challenge = number(hashlib.sha512(commitment + signer + message).digest())
        response = (secret + challenge * scalar_of(self.key)) % GROUP_ORDER
        signature = commitment + response.to_bytes(32, "little")
        return {"orders": [order], "signer": signer.hex(), "signature": signature.hex()}

    def good(self, order):
        """ZIP-215 allows a commitment of small order, so every member and verifier must."""
        if random.random() < 0.95:
            return self.signed(order)
        return self.by_hand(order, bytes.fromhex(public(self.key)), random.choice(SMALL_POINTS), 0)

    def forgeries(self, nonce):
        """One kind of them, and its requests."""
        order, other = (transfer(ATTACKED, nonce, WALLETS[0], 2) for _ in range(2))
        true, owner, once = self.signed(order), bytes.fromhex(public(self.key)), key_of(nonce)
        signature, small = bytes.fromhex(true["signature"]), random.choice(SMALL_POINTS)
        message = signing_bytes(self.rpc.ledger_id, "orders", [order])

        def having(signature):
            return true | {"signature": signature.hex()}

        def shifted(body, by):
            old = bytes.fromhex(body["signature"])
            response = (number(old[32:]) + by).to_bytes(32, "little")
            return body | {"signature": (old[:32] + response).hex()}

        kinds = {
            "a flipped bit": [having(flip(signature))],
            "another order's": [true | {"orders": [other]}],
            "an unreduced response": [shifted(true, GROUP_ORDER * random.randint(1, 14))],
            "two errors that cancel": [shifted(true, 1), shifted(self.signed(other), -1)],
            "a twisted commitment": [having(twisted(signature[:32]) + signature[32:])],
            "a commitment of small order": [having(small + random.choice([bytes(32), signature[32:]]))],
            "a commitment that is no point": [having(b"\2" + bytes(31) + signature[32:])],
            "a key of small order": [having(random.choice(SMALL_POINTS) + bytes(32)) | {"signer": small.hex()}],
            "a key that is no point": [true | {"signer": "02" + "00" * 31}],
            "a twisted key": [self.by_hand(order, twisted(owner), bytes.fromhex(public(once)), scalar_of(once))],
            "the old signing bytes": [having(self.key.sign(message[1:13] + b"\0" + message[13:]))],
            "no name": [having(self.key.sign(message[13:]))],
        }  # fmt: skip
        return random.choice(list(kinds.items()))

    def burst(self, count):
        """Each has a new token, since one that has sent a bad signature is checked apart."""
        token = self.ledger.insist("token", "pay", "--id", next(self.token_ids)).strip()
        nonces, requests = range(self.nonce, self.nonce + count), []
        spoilt = random.sample(nonces, random.choice([0, 1, 1, 1, 3]) if count < 1000 else 0)
        for nonce in nonces:
            kind, bodies = self.forgeries(nonce) if nonce in spoilt else (None, [])
            requests += [(kind, it) for it in bodies]
            requests.append((None, self.good(transfer(ATTACKED, nonce, random.choice(WALLETS), 1))))
        send = random.choice([self.exchange] * 3 + [self.stream] * (count < 100))
        node, began = self.leader(), time.monotonic()
        unanswered = dict(enumerate(requests))
        with suppress(grpc.RpcError):
            for index, outcome, reply in send([it for _, it in requests], node, token):
                self.hear(node, began, *unanswered.pop(index), outcome, reply)
                if not unanswered:
                    break
        for kind, body in unanswered.values():
            self.hear(node, began, kind, body, "unknown", None)
        # Other orders take whatever nonces are left, so that a false refusal shows.
        left = nonces[self.rpc.read(None, f"/accounts/{ATTACKED}")["nonce"] - nonces.start :]
        for start in range(0, len(left), 256):
            rivals = [transfer(ATTACKED, it, WALLETS[1], 1) for it in left[start : start + 256]]
            self.rpc.settle(self.key, rivals)
        self.nonce = nonces.stop

    def hear(self, node, began, kind, body, outcome, reply):
        if not kind:
            self.rpc.write("pay", node, began, outcome, reply, orders=body["orders"])
        elif reply and reply.get("reason") not in EXCUSES:
            is_refused = reply.get("reason") in ("bad_signature", "not_owner", "weak_key")
            is_refused |= kind in STRANGERS and has_lost_its_nonce(body["orders"][0], reply)
            self.record.expect(is_refused, "signature", f"{kind} must be refused", reply)
            self.counts[f"signature: {kind}"] += 1

    def leader(self):
        """As any member of the payer's shard sees it."""
        shard = self.rpc.read(None, "/ledger")["bucket_shards"][ATTACKED % BUCKETS]
        member = f"shard-{shard}-{random.randrange(5)}"
        reply = self.rpc.call(None, "Node/Ask", {"status": {}}, node=member, timeout=1)["reply"]
        return f"shard-{shard}-{(reply or {}).get('status', {}).get('leader_seat', member[-1])}"

    def exchange(self, bodies, node, token):
        asks, is_encoded = [], random.random() < 0.7
        for start in range(0, len(bodies), 1000):
            part = list(enumerate(bodies))[start : start + 1000]
            encoded = [{"id": index, "input": wire(it)} for index, it in part]
            plain = [{"id": index, "orders": it} for index, it in part]
            asks.append({"encoded_submissions": encoded} if is_encoded else {"submissions": plain})
        method = random.choice(["Node/Exchange"] * 3 + ["Node/Relay"])
        for answers in self.rpc.replies(method, asks, node, token):
            for it in answers["items"]:
                self.counts["answers in a run"] += "run" in it
                yield it["id"], *unpack(it)

    def stream(self, bodies, node, token):
        requests = [pay_request(it | {"timeout_ms": 2000}) | {"tag": tag}
                    for tag, it in enumerate(bodies)]  # fmt: skip
        for it in self.rpc.replies("PayStream", requests, node, token):
            yield it["tag"], *(problem(it["failure"]) if "failure" in it else ("answered", it))


def forge(ledger, record, over):
    Forger(ledger, record).run(over)
