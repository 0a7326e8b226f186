"""Statements of an account that is older than what its shard keeps."""

import socket
from datetime import UTC, datetime

import pytest
from ledger import PATIENCE, eventually

SETTINGS = [
    "disk.retention_blocks=12",
    "block.key_window_hours=0",
    "store.archive_segment_heights=2",
    "disk.upkeep_ms=50",
]
FLAGS = [word for it in SETTINGS for word in ("--set", it)]


@pytest.fixture(scope="module", autouse=True)
def three_recent_payments(ledger):
    def is_pruned_everywhere():
        ledger.kedge("pay", 4, 6, 1, "--wait", "final")
        files = ledger.folder.glob("data/shard-0-*/archive-*")
        return min(int(it.name.split("-")[1]) for it in files) > 2

    eventually(is_pruned_everywhere)
    for amount in (1, 2, 3):
        ledger.kedge("pay", 2, 6, amount, "--wait", "final")


def test_a_teller_gives_the_lines_that_are_kept_before_it_says_that_the_rest_is_not(teller):
    path = "/v1/accounts/2/statement?order=desc"
    page = teller.call("GET", path).json()
    assert [it["amount"] for it in page.get("lines", [])] == ["3", "2", "1"]
    assert page["more"]
    assert teller.call("GET", path, params={"from": page["next"]}).json()["reason"] == "not_kept"


def test_a_csv_that_breaks_off_is_an_error_over_http_1_0(ledger):
    host, port = ledger.addresses["main-0"].split(":")
    with socket.create_connection((host, int(port)), PATIENCE) as connection:
        connection.sendall(
            b"GET /v1/accounts/2/statement.csv?order=desc HTTP/1.0\r\n"
            + f"Authorization: Bearer {ledger.token}\r\n\r\n".encode()
        )
        assert connection.makefile().readline().split()[1] == "409"


def test_a_period_is_closed_though_the_accounts_new_shard_has_pruned_past_its_end(ledger):
    ledger.kedge("pay", 11, 13, 7, "--wait", "final")
    end = datetime.now(UTC).isoformat()
    files = list(ledger.folder.glob("data/shard-0-*/archive-*"))
    # The newest file can begin up to a few blocks before the shard's last.
    height = max(int(it.name.split("-")[1]) for it in files) + 20

    def is_pruned_everywhere():
        ledger.kedge("pay", 4, 6, 1, "--wait", "final")
        files = ledger.folder.glob("data/shard-0-*/archive-*")
        return min(int(it.name.split("-")[1]) for it in files) > height

    eventually(is_pruned_everywhere)
    ledger.kedge("move", 11, "--to", 0, "--timeout", PATIENCE)
    rows = ledger.kedge("statement", 11, "--before", end, "--csv", "--timeout", PATIENCE)
    assert len(rows.splitlines()) == 2
