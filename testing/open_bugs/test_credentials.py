"""Keys, tokens and certificates."""

import socket
import ssl

from .deployed import Deployed
from .dev import Dev
from .site import ROOT
from .verdict import open_bug, promise


@open_bug("K27")
def test_a_saved_public_key_is_not_taken_for_a_secret_one(site, trigger):
    ledger = Deployed(site)
    saved = site.root / ("saved" if trigger else "saved.pub")
    saved.touch(0o600)
    saved.write_text(ledger.new_key("owner.key"))
    (site.root / "owner.key").unlink()
    shown = ledger.run("key", "show", saved)
    promise(shown.returncode != 0, shown.stdout)


@open_bug("K28")
def test_a_secret_key_of_another_tool_is_not_published_as_an_owner(site, trigger):
    ledger = Dev(site)
    # Any 32 bytes are a secret key. One in 16 of them is also a public key, as these are.
    secret = ledger.new_key("other.key") if trigger else "02" * 32
    answer = ledger.teller.call("POST", "accounts", {"name": "alice", "owner": secret})
    promise(answer.code == 400, answer)


@open_bug("K105")
def test_one_node_cannot_pose_as_another_to_the_sample_prometheus(site, trigger):
    ledger = Dev(site, "--no-teller")
    sample = (ROOT / "deploy/prometheus.yml").read_text()
    expected = "kedge.internal" if trigger and "server_name: kedge.internal" in sample else "main-0"
    host, port = ledger.node("shard-0-0").address.split(":")
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.load_verify_locations(ledger.folder / "operator/authority.pem")
    with socket.create_connection((host, port)) as link:
        try:
            trust.wrap_socket(link, server_hostname=expected).close()
        except ssl.SSLCertVerificationError:
            return
    promise(False, "shard-0-0 passed for main-0")
