"""Credentials that change while a teller runs."""

import json
import re
import ssl
import subprocess
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from ledger import KEDGE, Ledger, eventually
from test_teller import Teller

from testing.ports import claim_ports


def test_a_revoked_token_is_turned_away_and_loses_its_stream_with_no_restart(ledger):
    folder = ledger.folder / "teller"
    command = [KEDGE, "teller", "token", "read,events", "--config", folder, "--json"]
    made = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    teller = Teller(json.loads((ledger.folder / "teller.json").read_text())["url"], made["token"])
    stream = teller.call("GET", "/v1/events/stream", stream=True)
    assert stream.headers["Content-Type"] == "text/event-stream"

    settings = folder / "teller.toml"
    rest = re.sub(r"(?m)^revoked_tokens.*\n", "", settings.read_text())
    settings.write_text(f"revoked_tokens = [{made['id']}]\n{rest}")
    eventually(lambda: teller.call("GET", "/v1/accounts/1").status_code == 401)
    heartbeats = (it for it in stream.iter_lines() if it == b"event: heartbeat")
    for count, _ in enumerate(heartbeats):
        assert count < 12, "the stream goes on"


def certificate(key: ec.EllipticCurvePrivateKey, first_day: int, last_day: int) -> str:
    name, now = x509.Name.from_rfc4514_string("CN=localhost"), datetime.now(UTC)
    first, last = (now + timedelta(days=it) for it in (first_day, last_day))
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, first, last)
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def test_a_certificate_that_callers_would_refuse_does_not_replace_a_good_one(
    ledger: Ledger, tmp_path: Path
) -> None:
    folder, log = ledger.folder / "teller", tmp_path / "log"
    key, other_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    (folder / "tls.key").write_bytes(key.private_bytes(*form, serialization.NoEncryption()))
    tls = '\n[tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n'
    (folder / "tls.toml").write_text((folder / "teller.toml").read_text() + tls)
    ports = ExitStack()
    host, port = "127.0.0.1", next(claim_ports(ports))

    def install(text: str) -> str:
        (folder / "new.pem").write_text(text)
        (folder / "new.pem").replace(folder / "tls.pem")
        return text

    def served() -> str | None:
        try:
            return ssl.get_server_certificate((host, port))
        except ConnectionRefusedError:
            return None

    good = install(certificate(key, -1, 90))
    command = [KEDGE, "teller", "--config", str(folder / "tls.toml"), "--listen", f"{host}:{port}"]
    with (
        ports,
        log.open("w") as sink,
        subprocess.Popen(command, stdout=sink, stderr=sink) as process,
    ):
        try:
            assert eventually(served) == good
            for bad, cause in [
                (certificate(key, -9, -1), "the certificate expired on"),
                (certificate(key, 1, 90), "is not valid until"),
                (good + certificate(other_key, -9, -1), "its issuer's certificate expired"),
                (certificate(other_key, -1, 90), "KeyMismatch"),
            ]:
                install(bad)
                eventually(lambda cause=cause: cause in log.read_text())
                assert served() == good
            renewed = install(certificate(key, -1, 30))
            eventually(lambda: served() == renewed)
        finally:
            process.terminate()
