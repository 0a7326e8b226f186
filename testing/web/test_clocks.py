"""A teller whose clock is wrong goes by the ledger's."""

import os
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
from ledger import ROOT
from test_events import now, page, read
from test_resends import second_teller

FLAGS = ["--custodial"]


@pytest.fixture(params=[-8 * 86400, 3600])
def environment(request, tmp_path):
    source, library = ROOT / "testing/web/wrong_clock.c", tmp_path / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return os.environ | {"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(request.param)}


@pytest.fixture
def wrong(environment, ledger, teller, tmp_path):
    with second_teller(ledger, teller.token, tmp_path / "log", environment) as running:
        yield running


def test_a_hold_lasts_as_long_as_was_asked_and_the_past_is_not_called_the_future(wrong):
    body = {"from": "2", "to": "4", "amount": "1", "expires_in_s": 600, "timeout_ms": 60_000}
    key, before = wrong.url.split(":")[-1], datetime.now(UTC) - timedelta(seconds=1)
    hold = wrong.call("POST", "/v1/holds", {"Idempotency-Key": key}, json=body).json()
    made = datetime.fromisoformat(hold["expires_at"]) - timedelta(seconds=600)
    assert before < made < before + timedelta(minutes=10)
    assert wrong.call("GET", "/v1/events", params={"from": before.isoformat()}).ok


def test_now_is_the_same_cursor_whatever_the_tellers_clock_shows(teller, wrong):
    start = now(teller)
    assert page(wrong, "now").json()["next"] == start
    paid = teller.pay(6, 8, 1).json()["id"]
    assert [it["data"]["transfer"] for it in read(wrong, start)] == [paid] * 2
