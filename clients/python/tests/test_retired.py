"""Somebody has a replaced machine's certificate, and answers at its address."""

import json
import re
import shutil
import ssl
import subprocess
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from ledger import KEDGE, eventually

import kedge

NODE = "shard-0-4"


class Thief(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.tokens.append(self.headers["Authorization"])
        self.send_error(500)


@pytest.fixture(scope="module")
def thief(bank, tmp_path_factory):
    folder = bank.ledger.folder
    server = ThreadingHTTPServer(("127.0.0.1", 0), Thief)
    tls, stolen = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), folder / "nodes" / NODE
    tls.load_cert_chain(stolen / "certificate.pem", stolen / "tls.key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    server.address, server.tokens = f"127.0.0.1:{server.server_port}", []
    server.old_authority = tmp_path_factory.mktemp("before") / "authority.pem"
    shutil.copy(bank.ledger.authority, server.old_authority)

    bank.kill(NODE)
    command = [KEDGE, "replace", "--node", NODE, "--dir", folder]
    eventually(lambda: subprocess.run(command, check=False).returncode == 0)
    Thread(target=server.serve_forever, daemon=True).start()
    with server:
        yield server
        server.shutdown()


@pytest.mark.parametrize("name", [NODE, "balancer"])
@pytest.mark.parametrize("news", ["the retired table", "the new authority"])
def test_a_replaced_machine_is_shown_no_token(bank, thief, name, news):
    cluster = kedge.Cluster.load(bank.cluster)
    if news == "the retired table":
        cluster = replace(cluster, authority=thief.old_authority)
    else:
        cluster = kedge.Cluster(cluster.nodes, cluster.authority, cluster.token)
    with kedge.Client(replace(cluster, nodes={"main-0": cluster.nodes["main-0"]})) as client:
        client.account(0)

    def says_why():
        """The error is that of the last attempt, whose handshake the deadline can cut short."""
        client = kedge.Client(replace(cluster, nodes={name: thief.address}), timeout=2)
        with client, pytest.raises(kedge.KedgeError) as failure:
            client.account(0)
        assert thief.tokens == []
        return re.search("was revoked|excluded subtree", str(failure.value))

    thief.tokens.clear()
    eventually(says_why)


def test_curl_believes_the_other_nodes_and_not_a_replaced_machine(bank, thief):
    def curl(address):
        command = ["curl", "-sS", "--cacert", bank.ledger.authority, "--connect-to", f"::{address}"]
        command += ["--oauth2-bearer", bank.ledger.token, "https://kedge.internal/v1/ledger"]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    thief.tokens.clear()
    assert json.loads(curl(bank.ledger.addresses["main-0"]).stdout)["shards"] == bank.ledger.shards
    assert "excluded subtree" in curl(thief.address).stderr
    assert thief.tokens == []
