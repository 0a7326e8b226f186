"""A ledger under `kedge dev`, and a client that knows only what docs/integrating/api.md says."""

import itertools
import json
import os
import struct
import subprocess
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path

import requests
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from testing import processes

ROOT = Path(__file__).resolve().parents[2]
KEDGE = os.environ.get("KEDGE", str(ROOT / "target/debug/kedge"))
# Only a failing test waits this many seconds.
PATIENCE = 120


def eventually(attempt):
    """Tries until `attempt` gives something true."""
    deadline = time.monotonic() + PATIENCE
    while not (result := attempt()):
        assert time.monotonic() < deadline, "it never came to pass"
        time.sleep(0.05)
    return result


class Ledger:
    def __init__(self, folder, process):
        self.folder = folder
        assert process.stdout.readline().startswith("ready")
        self.console = process.stdout.readline().removeprefix("console: ").strip()
        cluster = tomllib.loads((folder / "cluster.toml").read_text())
        self.token, self.addresses = cluster["token"], cluster["nodes"]
        self.authority = folder / cluster["authority"]
        seed = bytes.fromhex((folder / cluster["operator_key"]).read_text())
        self.operator = Ed25519PrivateKey.from_private_bytes(seed)
        self.nodes = {it["name"]: it for it in json.loads((folder / "nodes.json").read_text())}
        description = self.get("/v1/ledger").json()
        self.id, self.shards = bytes.fromhex(description["ledger_id"]), description["shards"]
        self.unused = itertools.count(1000)

    @classmethod
    @contextmanager
    def run(cls, folder, *flags):
        small = ["--set", "block.interval_ms=50", "--set", "store.log_segment_bytes=1048576"]
        command = [KEDGE, "dev", "--dir", folder, "--accounts", "100", "--proof-ms", "5"]
        with subprocess.Popen([*command, *small, *flags], stdout=subprocess.PIPE, text=True) as dev:
            try:
                yield cls(folder, dev)
            finally:
                dev.terminate()

    def kedge(self, *words):
        command = [KEDGE, *map(str, words), "--cluster", self.folder / "cluster.toml"]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def status(self):
        """Some node must answer. The command fails during an election, and still prints."""
        command = [KEDGE, "status", "--json", "--cluster", self.folder / "cluster.toml"]
        found = json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout)
        assert found["anchored_height"] is not None
        return found

    def kill(self, name):
        assert processes.end([self.nodes[name]["pid"]], self.folder), f"{name} had ended"

    def paused(self, *names):
        """Freezes these nodes, with their sockets open."""
        return processes.paused([self.nodes[name]["pid"] for name in names], self.folder)

    def url(self, path, node="main-0"):
        return f"http://{self.addresses[node]}{path}"

    def call(self, method, path, node="main-0", token=None, headers=None, **options):
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        url = self.url(path, node)
        return requests.request(method, url, headers=headers, timeout=PATIENCE, **options)

    def get(self, path, **options):
        return self.call("GET", path, **options)

    def post(self, path, body, **options):
        return self.call("POST", path, json=body, **options)

    def sign(self, key, name, items):
        kind = b"kedge/" + name
        head = bytes([len(kind)]) + kind + self.id + struct.pack("<BI", 1, len(items))
        signature = key.sign(head + b"".join(items))
        return {"signer": key.public_key().public_bytes_raw().hex(), "signature": signature.hex()}

    def open(self, shard, funds=0):
        """A new account on `shard`."""
        account = Account(self, next(self.unused) * self.shards + shard)
        owner = account.key.public_key().public_bytes_raw()
        body = self.sign(self.operator, b"openings", [struct.pack("<Q", account.number) + owner])
        body["openings"] = [{"account": account.number, "owner": account.owner}]
        assert self.settle("/v1/accounts", body)["results"] == ["open"]
        if funds:
            self.kedge("pay", 0, account.number, funds, "--timeout", PATIENCE)
        return account

    def settle(self, path, body, **options):
        """Sends the same again for as long as the answer says to."""

        def attempt():
            response = self.post(path, body, **options)
            answer = response.json()
            is_over = response.ok or answer["outcome"] == "acknowledged"
            assert is_over or "retry_after_ms" in answer, response.text
            return is_over and answer

        return eventually(attempt)


class Account:
    def __init__(self, ledger, number):
        self.ledger, self.number, self.key = ledger, number, Ed25519PrivateKey.generate()
        self.owner = "public:" + self.key.public_key().public_bytes_raw().hex()

    def orders(self, nonces, payee, amount, reference=b"sixteen bytes ok", **options):
        """The body of a request with one transfer for each nonce."""
        same = {"kind": "pay", "payer": self.number, "payee": payee, "amount": str(amount)}
        orders = [{**same, "nonce": nonce, "reference": reference.hex()} for nonce in nonces]
        items = [
            struct.pack("<B4Q16s", 0, self.number, it, payee, amount, reference) for it in nonces
        ]
        return {"orders": orders, **self.ledger.sign(self.key, b"orders", items), **options}

    def pay(self, nonce, payee, amount, node="main-0", **options):
        body = self.orders(
            [nonce], payee, amount, wait_for="credited", timeout_ms=60_000, **options
        )
        return self.ledger.settle("/v1/payments", body, node=node)["payments"][0]

    def cancel(self, nonce):
        body = self.ledger.sign(self.key, b"orders", [struct.pack("<B2Q", 1, self.number, nonce)])
        return self.ledger.settle(f"/v1/payments/{self.number}/{nonce}/cancel", body)

    def balance(self):
        return self.ledger.get(f"/v1/accounts/{self.number}").json()["balance"]
