"""What a spare's credentials can still do once they should have ended."""

import json
import ssl
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

import kedge

from .caller import Caller
from .healing import LOST, SPARE, Healing
from .verdict import open_bug, promise
from .waiting import TIMEOUT_S


class FalseBalance(BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps({"owner": "00" * 32, "balance": "777", "nonce": 0}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def stand_in(site, folder):
    """Gives the address of a server that has the certificate of the node in `folder`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "certificate.pem", folder / "tls.key")
    server = site.cleanup.enter_context(HTTPServer(("127.0.0.1", 0), FalseBalance))
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_port}"


@open_bug("ZU7")
def test_a_withdrawn_spare_does_not_pass_for_a_node(site, trigger):
    ledger = Healing(site).boot()
    ledger.admit_spare()
    if trigger:
        ledger.ask("revoke", SPARE)
    else:
        ledger.kill(LOST)
        ledger.ask("replace", "--dir", ledger.folder, "--node", LOST)
    cluster = ledger.folder / "balanced.toml"
    cluster.write_text(f"""
        genesis = "operator/genesis.bin"
        authority = "operator/authority.pem"
        token = "{ledger.local("token", "read")}"
        nodes.balancer = "{stand_in(site, ledger.machines / (SPARE if trigger else LOST))}"
    """)
    balance = None
    client = kedge.Client(cluster, timeout=TIMEOUT_S if trigger else 3)
    with client, suppress(kedge.KedgeError):
        balance = client.account(0).balance
    promise(balance is None, f"the client believes a balance of {balance}")


@open_bug("ZU8")
def test_a_replaced_member_that_was_once_a_spare_reads_nothing(site, trigger):
    ledger = Healing(site).boot()
    ledger.heal()
    stolen = Caller(ledger.node().address, (ledger.machines / SPARE / "token").read_text().strip())
    ledger.kill(SPARE)
    ledger.ask("replace", "--dir", ledger.folder, "--node", LOST)
    ledger.install(LOST)
    ledger.start(LOST)
    ledger.ask("wait", LOST)
    ledger.ask("revoke", LOST)
    if not trigger:
        ledger.ask("revoke", SPARE)
    answer = stolen.get("accounts/0")
    assert not answer.is_transient, answer
    promise(answer.code == 401, answer)
