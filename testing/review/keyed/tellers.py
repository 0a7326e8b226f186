"""Teller processes, and a client of theirs that makes one attempt at a call and records it."""

import http.client
import json
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote

from ..api import BROKEN, Record, key_of, until
from ..evidence import digest
from ..ledger import Ledger
from . import proxy

Json = dict[str, Any]

CUSTODIAN = key_of("custodian")
NAMES = ["teller-0", "teller-1", "teller-2"]


def is_transient(code: int | None) -> bool:
    """Whether the documents say to send the call again. No answer has no code."""
    return code is None or code in (408, 429) or code >= 500


def insist(attempt: Callable[[], Json]) -> Json:
    """The first attempt that the documents do not say to repeat."""

    last: Json = {}

    def is_decided() -> bool:
        nonlocal last
        last = attempt()
        return not is_transient(last["code"])

    try:
        until(is_decided, "a teller's answer")
    except TimeoutError as error:
        raise TimeoutError(f"{error}; the last attempt was {last}") from None
    return last


def free_port() -> int:
    """Below those of `kedge dev` and of outgoing connections, so it stays free in a restart."""
    while True:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port := random.randrange(5000, 7000)))
            except OSError:
                continue
            return port


class Tellers:
    def __init__(self, ledger: Ledger, record: Record) -> None:
        self.ledger, self.record = ledger, record
        self.folder = ledger.folder.with_name("tellers")
        self.processes = Ledger(ledger.kedge, self.folder)
        self.ports: dict[str, int] = {}
        #: The proxy's port for each teller that is called over HTTP/2.
        self.fronts: dict[str, int] = {}
        self.connections = threading.local()
        #: More flags for `kedge teller init`.
        self.rights: list[str] = []
        #: More lines for the top of their settings.
        self.settings = ""

    def open(self, secret: bytes = CUSTODIAN.private_bytes_raw()) -> None:
        """They get one row of lanes between them, so they also race for lanes."""
        key = self.folder.with_name("custodian.key")
        key.touch(0o600)
        key.write_text(secret.hex())
        self.ledger.insist("teller", "init", self.folder, "--key", key, "--rows", 1, *self.rights)
        settings = self.folder / "teller.toml"
        settings.write_text(self.settings + settings.read_text())
        self.tls = ssl.create_default_context(cafile=self.folder / "teller.pem")
        self.token = self.issue("read,pay,cancel")["token"]
        for name in NAMES:
            self.ports[name] = free_port()
            flags = ["--listen", f"127.0.0.1:{self.ports[name]}", "--threads", 2]
            self.processes.argv[name] = self.ledger.command(
                "teller", "--config", self.folder, *flags
            )
            self.start(name)

    def open_for_trial_accounts(self) -> None:
        seed = bytes.fromhex((self.ledger.folder / "operator/accounts.seed").read_text())
        self.open(digest(b"kedge/derived-key", seed + (1).to_bytes(8, "little")))

    def use_http2(self) -> None:
        """One teller stays on HTTP/1.1, so that the two protocols' answers must agree."""
        for name in NAMES[:-1]:
            while (front := free_port()) in self.fronts.values():
                pass
            self.fronts[name] = front
        routes = {self.ports[name]: front for name, front in self.fronts.items()}
        self.processes.children.append(proxy.start(self.folder, routes))

    def connect(self, teller: str) -> http.client.HTTPConnection:
        if teller in self.fronts:
            return http.client.HTTPConnection("127.0.0.1", self.fronts[teller], timeout=2)
        port = self.ports[teller]
        return http.client.HTTPSConnection("127.0.0.1", port, timeout=2, context=self.tls)

    def files(self) -> list[Path]:
        """One for each teller, as `kedge bench --teller` takes it."""
        about = {"token": self.token, "authority": str(self.folder / "teller.pem")}
        for name, port in self.ports.items():
            text = json.dumps(about | {"url": f"https://127.0.0.1:{port}"})
            (self.folder / f"{name}.json").write_text(text)
        return [self.folder / f"{it}.json" for it in NAMES]

    def start(self, name: str) -> None:
        self.processes.start(name)
        until(lambda: self.call(None, "GET", "/livez", teller=name)["code"] == 200, name)

    def issue(self, actions: str, *flags: object) -> Json:
        words = ["teller", "token", actions, "--config", self.folder, "--json", *flags]
        token: Json = json.loads(self.ledger.insist(*words))
        return token

    def call(
        self,
        call: str | None,
        method: str,
        path: str,
        body: Json | None = None,
        *,
        teller: str | None = None,
        token: str | None = None,
        **about: Any,
    ) -> Json:
        """One attempt. If it was not even sent, its entry has `sent` false."""
        teller, connections = teller or random.choice(NAMES), vars(self.connections)
        headers = {"authorization": f"Bearer {token or self.token}".encode()}
        if path == "/v1/transfers" or call == "deal":
            headers["idempotency-key"] = about["key"].encode()
        began, sent, code, reply = time.monotonic(), False, None, None
        connection = connections.pop(teller, None) or self.connect(teller)
        try:
            if not connection.sock:
                connection.connect()
            connection.sock.settimeout((body or {}).get("timeout_ms", 4000) / 1000 + 1)
            sent = True
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read()
            is_json = "json" in response.getheader("content-type", "")
            is_from_proxy = teller in self.fronts and response.status >= 502 and not is_json
            if not is_from_proxy:
                reply, code = json.loads(text) if is_json else None, response.status
            connections[teller] = connection
        except BROKEN:
            connection.close()
        fields = {"began": began, "wall": time.time(), "sent": sent, "code": code, "reply": reply}
        entry: Json = self.record.write(call, teller=teller, body=body, **fields, **about)
        return entry

    def pay(self, key: str, body: Json, call: str | None = "transfer", **options: Any) -> Json:
        return self.call(call, "POST", "/v1/transfers", body, key=key, **options)

    def batch(self, body: Json, call: str | None = "batch", **options: Any) -> Json:
        return self.call(call, "POST", "/v1/transfers/batch", body, **options)

    def cancel(
        self, payer: int, key: str, body: Json, call: str | None = "cancel key", **options: Any
    ) -> Json:
        path = f"{key_path(payer, key)}/cancel"
        if quote(key, safe="") != key:
            path, body = "/v1/keys/cancel", body | {"account": str(payer), "key": key}
        return self.call(call, "POST", path, body, payer=payer, key=key, **options)

    def status(self, payer: int, key: str, call: str | None = "read key", **options: Any) -> Json:
        return self.call(call, "GET", key_path(payer, key), payer=payer, key=key, **options)

    def transfer(self, payer: int, key: str, name: str) -> Json:
        return self.call("read transfer", "GET", f"/v1/transfers/{name}", payer=payer, key=key)

    def balance(self, account: int, call: str | None = "balance", **options: Any) -> Json:
        return self.call(call, "GET", f"/v1/accounts/{account}", account=account, **options)


def key_path(payer: int, key: str) -> str:
    return f"/v1/accounts/{payer}/keys/{quote(key, safe='')}"
