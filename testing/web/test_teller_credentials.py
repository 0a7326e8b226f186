"""Credentials that change while a teller runs."""

import json
import re
import subprocess

from ledger import KEDGE, eventually
from test_teller import Teller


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
