"""`kedge webhooks` with two consumers: one that often fails, and one that never answers."""

import base64
import hmac
import json
import random
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..api import Record, until
from ..keyed.market.readers import digest
from ..keyed.tellers import Json
from ..ledger import Ledger

SECRET = random.randbytes(32)
ENDPOINT = """
[[endpoint]]
name = "{}"
url = "http://127.0.0.1:{}/"
secrets = ["shop.secret"]
from = "beginning"
accounts = {}
"""


class Consumer(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "Webhooks"

    def do_POST(self) -> None:
        length = int(self.headers["content-length"])
        if len(body := self.rfile.read(length)) < length:
            return
        name, timestamp = self.headers["webhook-id"], self.headers["webhook-timestamp"]
        due = hmac.digest(SECRET, f"{name}.{timestamp}.".encode() + body, "sha256")
        code = 500 if random.random() < 0.001 else 204
        self.server.record.write(
            "webhook",
            id=name,
            digest=digest(json.loads(body)),
            code=code,
            signature=self.headers["webhook-signature"],
            due=f"v1,{base64.b64encode(due).decode()}",
        )
        if code == 204:
            self.server.taken.add(name)
        self.send_response_only(code)
        self.send_header("content-length", "0")
        self.end_headers()


class Webhooks(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, ledger: Ledger, record: Record, accounts: list[int]) -> None:
        super().__init__(("127.0.0.1", 0), Consumer)
        threading.Thread(target=self.serve_forever, daemon=True).start()
        self.record, self.accounts = record, list(map(str, accounts))
        self.taken: set[str] = set()
        self.dead = socket.create_server(("127.0.0.1", 0))
        (folder := ledger.folder.with_name("webhooks")).mkdir()
        (folder / "shop.secret").touch(0o600)
        (folder / "shop.secret").write_bytes(b"whsec_" + base64.b64encode(SECRET))
        text = f'cluster = "{ledger.cluster_file}"\n'
        for name, it in (("shop", self.socket), ("dead", self.dead)):
            text += ENDPOINT.format(name, it.getsockname()[1], json.dumps(self.accounts))
        (config := folder / "webhooks.toml").write_text(text)
        self.processes = Ledger(ledger.kedge, folder)
        flags = ["--config", config, "--state", folder / "cursors"]
        self.processes.argv["relay"] = ledger.command("webhooks", *flags)
        self.processes.start("relay")

    def handle_error(self, *_: object) -> None:
        """A relay that is killed breaks its connections."""

    def crash(self) -> None:
        self.processes.stop("relay")
        self.processes.start("relay")

    def finish(self, events: list[Json]) -> None:
        """If an event never comes, the judge says which."""
        due = {it["id"] for it in events if it["data"]["account"] in self.accounts}
        try:
            until(lambda: due <= self.taken, "the last webhooks")
        finally:
            self.processes.close()
            self.record.write("webhooks ended", accounts=self.accounts)
