"""A client of the HTTP API that hides nothing: each call is one attempt, and is written down."""

import hashlib
import http.client
import json
import random
import ssl
import struct
import threading
import time
import tomllib
from contextlib import closing
from functools import cache
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

BROKEN = (OSError, http.client.HTTPException, json.JSONDecodeError)
#: How long anything may take once the faults are undone. Time is not judged, but it must end.
PATIENCE_S = 300
#: The states of an order that leave its nonce open. `refused` is for one shard's part of a batch.
UNDECIDED = ("unknown", "refused")


@cache
def key_of(owner):
    return Ed25519PrivateKey.from_private_bytes(hashlib.sha256(f"review {owner}".encode()).digest())


def public(key):
    return key.public_key().public_bytes_raw().hex()


def transfer(payer, nonce, payee, amount):
    """Its reference is random, so that no two orders are alike."""
    fields = {"payer": payer, "nonce": nonce, "payee": payee, "amount": str(amount)}
    return {"kind": "pay", **fields, "reference": random.randbytes(16).hex()}


def cancellation(payer, nonce):
    return {"kind": "cancel", "payer": payer, "nonce": nonce}


def encode(item):
    if "owner" in item:
        return struct.pack("<Q", item["account"]) + bytes.fromhex(item["owner"])
    if item["kind"] == "cancel":
        return struct.pack("<BQQ", 1, item["payer"], item["nonce"])
    numbers = (item["payer"], item["nonce"], item["payee"], int(item["amount"]))
    return struct.pack("<BQQQQ", 0, *numbers) + bytes.fromhex(item["reference"])


def signing_bytes(ledger_id, name, items):
    kind = f"kedge/{name}".encode()
    head = bytes([len(kind)]) + kind + bytes.fromhex(ledger_id) + struct.pack("<BI", 1, len(items))
    return head + b"".join(map(encode, items))


def sign(ledger_id, key, name, items):
    """The request for `items`, whose name is `orders` or `openings`."""
    signature = key.sign(signing_bytes(ledger_id, name, items))
    return {name: items, "signer": public(key), "signature": signature.hex()}


def until(attempt, what):
    """The first result of `attempt` that is not empty."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.05)
    return result


class Record:
    """One file of JSON lines. A run's files share a folder, and one machine's monotonic clock."""

    def __init__(self, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        self.file, self.lock = path.open("a", buffering=1), threading.Lock()

    def write(self, call, **fields):
        """A call with no name is not kept."""
        entry = {"call": call, "ended": time.monotonic(), **fields}
        if call:
            line = json.dumps(entry, separators=(",", ":")) + "\n"
            with self.lock:
                self.file.write(line)
        return entry

    def expect(self, holds, rule, what, got=None):
        """For what is judged on the spot."""
        self.write("expect", holds=bool(holds), rule=rule, what=what, got=got)


def load(folder):
    return [line for path in sorted(folder.glob("*.jsonl")) for line in path.open()]


class Api:
    def __init__(self, cluster_file, record):
        self.cluster_file, self.record = Path(cluster_file), record
        self.reload()
        self.tls = ssl.create_default_context(cafile=self.file("authority"))
        self.connections = threading.local()
        #: When each node last failed to answer.
        self.silent = {}
        self.ledger_id = self.read("ledger", "/ledger")["ledger_id"]

    def reload(self):
        self.cluster = tomllib.loads(self.cluster_file.read_text())

    def file(self, name):
        return self.cluster_file.parent / self.cluster[name]

    def operator_key(self):
        secret = bytes.fromhex(self.file("operator_key").read_text())
        return Ed25519PrivateKey.from_private_bytes(secret)

    def any_node(self):
        """Mostly one that answers, so that the load goes on."""
        nodes = list(self.cluster["nodes"])
        lively = [it for it in nodes if self.silent.get(it, 0) < time.monotonic() - 2]
        return random.choice(lively if lively and random.random() < 0.9 else nodes)

    def connect(self, node, timeout):
        host, port = self.cluster["nodes"][node].rsplit(":", 1)
        connection = http.client.HTTPConnection(host, int(port), timeout=timeout)
        connection.connect()
        connection.sock = self.tls.wrap_socket(connection.sock, server_hostname=node)
        return connection

    def headers(self, token):
        token = self.cluster["token"] if token is None else token
        bearer = {"authorization": f"Bearer {token}"} if token else {}
        return {"content-type": "application/json", **bearer}

    def call(self, call, path, body=None, *, node=None, token=None, timeout=4, **about):
        """One attempt. Its outcome is `answered`, `refused`, `unknown`, or `unsent`."""
        node, connections = node or self.any_node(), vars(self.connections)
        began, outcome, reply, connection = time.monotonic(), "unsent", None, None
        try:
            connection, last_used = connections.pop(node, (None, 0))
            if last_used < began - 5:
                if connection:
                    connection.close()
                connection = self.connect(node, timeout)
            connection.sock.settimeout(timeout)
            outcome, method = "unknown", "POST" if body else "GET"
            connection.request(method, "/v1" + path, body and json.dumps(body), self.headers(token))
            response = connection.getresponse()
            reply = json.loads(response.read())
            is_answer = response.status == 200 or "payments" in reply
            outcome = "answered" if is_answer else reply.get("outcome", "unknown")
            if "payments" in reply:
                about |= {"code": response.status, "wait_for": body.get("wait_for")}
            if connection.sock:
                connections[node] = connection, time.monotonic()
            self.silent.pop(node, None)
        except BROKEN:
            self.silent[node] = time.monotonic()
            if connection:
                connection.close()
        return self.record.write(
            call, node=node, began=began, outcome=outcome, reply=reply, **about
        )

    def read(self, call, path, body=None, **options):
        """Asks until it is answered."""

        def attempt():
            entry = self.call(call, path, body, timeout=15, **options)
            return entry["outcome"] == "answered" and entry["reply"]

        return until(attempt, path)

    def pay(self, key, orders, wait_for="acknowledged", timeout_ms=2000, call="pay", **options):
        body = sign(self.ledger_id, key, "orders", orders)
        body |= {"wait_for": wait_for, "timeout_ms": timeout_ms}
        options = {"timeout": timeout_ms / 1000 + 1, **options}
        return self.call(call, "/payments", body, orders=orders, **options)

    def cancel(self, key, order):
        body = sign(self.ledger_id, key, "orders", [order])
        path = f"/payments/{order['payer']}/{order['nonce']}/cancel"
        return self.call("cancel", path, {it: body[it] for it in ("signer", "signature")},
                         orders=[order])  # fmt: skip

    def settle(self, key, orders, pending=UNDECIDED, wait_for="acknowledged", **about):
        """Sends the same orders until none is in a `pending` state, and gives their states."""

        def attempt():
            found = states(self.pay(key, orders, wait_for, 5000, **about))
            return not set(found) & set(pending) and found

        return until(attempt, f"the orders of account {orders[0]['payer']}")

    def events(self, shard, cursor, token=None, **about):
        """Follows a feed at one node until the stream ends, and yields each event's id.

        It returns the reason that the node gave for ending it, if any.
        """
        node, opened = self.any_node(), time.monotonic()
        headers = self.headers(token) | {"last-event-id": cursor}
        try:
            with closing(self.connect(node, 3)) as connection:
                connection.request("GET", f"/v1/shards/{shard}/feed/events", headers=headers)
                event = {}
                for line in connection.getresponse():
                    name, _, value = line.decode().rstrip("\n").partition(":")
                    if name:
                        event[name] = value.strip()
                    elif line == b"\n" and event.get("event") == "problem":
                        return json.loads(event["data"])["reason"]
                    elif line == b"\n" and event.pop("event", None) == "page":
                        self.record.write("events", node=node, began=opened, outcome="answered",
                                          reply=json.loads(event["data"]), shard=shard,
                                          cursor=cursor, **about)  # fmt: skip
                        yield (cursor := event["id"])
        except BROKEN:
            return None


def payments(entry):
    """What a call to `pay` or `cancel` was told of each order."""
    if entry["outcome"] != "answered":
        return []
    return entry["reply"].get("payments", [entry["reply"]])


def states(entry):
    return [it["state"] for it in payments(entry)]


def is_decided(found):
    """Whether a call gave these states, and each says what took its nonce."""
    return bool(found) and not set(found) & set(UNDECIDED)


def unrefused(entry, orders):
    """Those of a call's orders that it may have made take effect."""
    if entry["outcome"] == "unknown":
        return orders
    return [order for order, state in zip(orders, states(entry)) if state != "refused"]
