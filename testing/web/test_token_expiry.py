"""Nodes' tokens that expire."""

import json
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
import requests
from ledger import Ledger, eventually

FLAGS = ["--shards", "1", "--no-teller"]


def test_a_token_lasts_thirty_days_unless_it_is_asked_to_last_for_ever(ledger: Ledger) -> None:
    usual = json.loads(ledger.kedge("token", "read", "--json"))
    left = datetime.fromisoformat(usual["expires"]) - datetime.now(UTC)
    assert timedelta(days=29) < left <= timedelta(days=30)
    lasting = json.loads(ledger.kedge("token", "read", "--expires-in", "never", "--json"))
    assert lasting["expires"] is None
    assert all(ledger.get("/v1/accounts/1", token=it["token"]).ok for it in (usual, lasting))
    for span in ("0s", "-1h", "soon", "19000y"):
        with pytest.raises(subprocess.CalledProcessError):
            ledger.kedge("token", "read", f"--expires-in={span}")


def test_an_expired_token_loses_its_stream_and_its_connection_and_opens_no_node(
    ledger: Ledger,
) -> None:
    with requests.Session() as session:

        def open_stream() -> requests.Response | None:
            token = ledger.kedge("token", "read", "--id", 7, "--expires-in", "3s")
            session.headers["Authorization"] = f"Bearer {token}"
            stream = ledger.get("/v1/shards/0/feed/events", token=token, stream=True)
            return stream if stream.ok and session.get(ledger.url("/v1/accounts/1")).ok else None

        stream = eventually(open_stream)
        renewed = ledger.kedge("token", "read", "--id", 7)
        assert ledger.get("/v1/accounts/1", token=renewed).ok
        assert "token_expired" in stream.text
        for node in ledger.addresses:
            answer = session.get(ledger.url("/v1/accounts/1", node))
            assert (answer.status_code, answer.json()["reason"]) == (401, "token_expired")
    assert ledger.get("/v1/accounts/1", token=renewed).ok
