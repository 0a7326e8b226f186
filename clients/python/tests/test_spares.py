"""A spare takes the seat of a member that the client's file lists."""

import json
import subprocess
from dataclasses import replace

from ledger import KEDGE, PATIENCE, Ledger, eventually

import kedge

HASTY = ["--set", "heal.after_ms=1000", "--set", "committee.excuse_closed_ms=500"]
DEAD, OTHER = "shard-0-0", "shard-0-1"


def is_healed(ledger):
    command = [KEDGE, "status", "--json", "--cluster", ledger.folder / "cluster.toml"]
    status = subprocess.run(command, check=False, capture_output=True)
    return status.returncode == 0 and json.loads(status.stdout)["spares"][0]["seat"]


def test_a_client_follows_a_seat_to_its_spare_with_no_new_file(tmp_path, monkeypatch):
    # A client begins at the first node, and then goes backwards.
    monkeypatch.setattr("random.sample", lambda names, _: names)
    with Ledger.run(tmp_path, "--shards", "1", "--spares", "1", "--no-teller", *HASTY) as ledger:
        cluster = kedge.Cluster.load(tmp_path / "cluster.toml")
        cluster = replace(cluster, nodes={it: cluster.nodes[it] for it in (DEAD, OTHER)})
        ledger.kill(DEAD)
        eventually(lambda: is_healed(ledger))
        eventually(lambda: ledger.get("/v1/spares", node=OTHER).json()["spares"])
        with kedge.Client(cluster, timeout=PATIENCE) as client:
            balance = client.account(1).balance
            ledger.kill(OTHER)
            assert (client.account(1).balance, client.node) == (balance, DEAD)


def test_a_running_client_learns_of_a_spare_that_it_has_not_missed(tmp_path, monkeypatch):
    monkeypatch.setattr("random.sample", lambda names, _: names)
    monkeypatch.setattr("kedge.spares.REST_SECONDS", 0)
    with Ledger.run(tmp_path, "--shards", "1", "--spares", "1", "--no-teller", *HASTY) as ledger:
        cluster = kedge.Cluster.load(tmp_path / "cluster.toml")
        cluster = replace(cluster, nodes={it: cluster.nodes[it] for it in (OTHER, DEAD)})
        with kedge.Client(cluster, timeout=PATIENCE) as client:
            balance = client.account(1).balance
            ledger.kill(DEAD)
            eventually(lambda: is_healed(ledger))
            eventually(lambda: ledger.get("/v1/spares", node=OTHER).json()["spares"])
            # A starved node may be too slow for any one question.
            eventually(lambda: client.account(1) and client._nodes._routes._spares)
            ledger.kill(OTHER)
            assert (client.account(1).balance, client.node) == (balance, DEAD)
