"""Events that a receiver refuses must hold up only their own accounts."""

import base64
import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from .caller import terms
from .dev import Dev
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S, eventually

MAX_BEHIND = 1024


class Receiver(BaseHTTPRequestHandler):
    """Refuses the opening of every account, and takes all else."""

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_refused = event["type"] == "account.opened"
        if is_refused:
            self.server.refused.add(event["id"])
        else:
            self.server.has_taken.set()
        self.send_response(500 if is_refused else 204)
        self.end_headers()

    def log_message(self, *_):
        pass


class Shop(HTTPServer):
    request_queue_size = 512

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Receiver)
        self.refused, self.has_taken = set(), threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()


@open_bug("K41")
def test_refused_events_of_any_number_of_accounts_hold_up_no_other(site, trigger):
    ledger, shop = Dev(site), site.cleanup.enter_context(Shop())
    site.cleanup.callback(shop.shutdown)
    ledger.teller.post("transfers", terms(1, 2, 5)).ok()
    start = ledger.teller.get("events?from=now").ok()["next"]
    config, count = site.root / "webhooks.toml", MAX_BEHIND + trigger
    (site.root / "secret").write_text("whsec_" + base64.b64encode(bytes(32)).decode())
    config.write_text(f"""
        cluster = "{ledger.folder}/cluster.toml"
        [[endpoint]]
        name = "shop"
        url = "http://127.0.0.1:{shop.server_port}/"
        secrets = ["secret"]
        from = "{start}"
        concurrency = 256
        give_up_seconds = 1
    """)
    ledger.ask("open", *range(2000, 2000 + count))
    site.spawn("relay", ["webhooks", "--config", config, "--state", site.root / "state"])
    eventually("every opening is refused", lambda: len(shop.refused) == count)
    assert not shop.has_taken.is_set()
    ledger.teller.post("transfers", terms(1, 2, 5)).ok()
    promise(shop.has_taken.wait(5 if trigger else TIMEOUT_S), "the payment's events wait")
