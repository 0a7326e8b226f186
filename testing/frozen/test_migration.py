"""Only `kedge migrate` migrates a folder from below level 4, and only after a trial start."""

import fcntl
import json
import os
import re
import shutil
import subprocess

import pytest
import requests

from .conftest import BELOW_LEVEL_4, FIRST, HERE, KEDGE
from .ledger import eventually


def run(ledger, command, name, *flags):
    paths = ["--config", f"ledger/nodes/{name}", "--data", f"ledger/data/{name}"]
    ports = [f"--set=listen.{side}=127.0.0.1:0" for side in ("peers", "clients")]
    words = [KEDGE, command, *paths, *ports, *flags]
    return subprocess.run(
        words, cwd=ledger.folder, capture_output=True, text=True, timeout=120, check=False
    )


def node(ledger, name, *flags):
    return run(ledger, "node", name, *flags)


def migrate(ledger, name, *flags):
    return run(ledger, "migrate", name, *flags)


def files(ledger):
    """Any write, also to a folder's names, changes one of these."""
    found = {path: path.stat() for path in (ledger.folder / "ledger").rglob("*")}
    return {path: (it.st_ino, it.st_size, it.st_mtime_ns) for path, it in found.items()}


@pytest.mark.parametrize("name", BELOW_LEVEL_4)
def test_the_check_passes_on_every_node_and_neither_it_nor_a_start_changes_anything(thaw, name):
    ledger = thaw(name)
    before = files(ledger)
    for member in ledger.cluster()["nodes"]:
        checked = node(ledger, member, "--check")
        assert checked.returncode == 0, checked.stderr
        assert "It needs `kedge migrate`" in checked.stdout
        entries = int(re.search(r"(\d+) entries", checked.stdout)[1])
        assert (entries == 0) == member.startswith("verifier")
        started = node(ledger, member)
        assert started.returncode == 1
        assert f"`kedge migrate --config ledger/nodes/{member} --data" in started.stderr
    assert files(ledger) == before


def test_the_check_runs_beside_nodes_that_are_paying(thaw):
    with thaw("9ce1192c/whole").resumed() as ledger:
        with ledger.start("bench --workload peak --rate 300 --seconds 4 --check") as load:
            while load.poll() is None:
                for member in ("shard-0-0", "main-0"):
                    checked = node(ledger, member, "--check")
                    assert "needs no migration" in checked.stdout, checked.stderr
        assert load.returncode == 0


def test_a_folder_that_this_build_cannot_start_from_is_not_migrated(thaw):
    ledger = thaw("9ce1192c/whole")
    data = ledger.folder / "ledger/data"
    for own in (data / "shard-0-0").glob("checkpoint-*"):
        own.unlink()
    shutil.copy(max((data / "shard-1-0").glob("checkpoint-*")), data / "shard-0-0")
    before = files(ledger)

    checked, migrated = node(ledger, "shard-0-0", "--check"), migrate(ledger, "shard-0-0")
    assert (checked.returncode, migrated.returncode) == (1, 1)
    assert re.search("has failed the check.*checkpoint", checked.stderr)
    assert re.search("was not migrated.*checkpoint", migrated.stderr)
    assert files(ledger) == before

    identities = {it: it.read_bytes() for it in data.glob("*/identity")}
    assert "shard-0-0 was not migrated" in ledger.refusal("dev --dir ledger")
    assert {it: it.read_bytes() for it in identities} == identities


def test_a_disk_without_room_for_the_new_index_is_not_migrated(thaw):
    ledger, no_room = thaw("9ce1192c/whole"), f"--set=disk.reserve_bytes={2**60}"
    old_index = ledger.folder / "ledger/data/shard-0-0/index"
    (old_index / "tree/large").write_bytes(os.urandom(2**20))
    assert "about 1 MiB" in node(ledger, "shard-0-0", "--check", no_room).stdout

    shutil.rmtree(old_index)
    before = files(ledger)
    checked = node(ledger, "shard-0-0", no_room, "--check")
    for refused in (checked, migrate(ledger, "shard-0-0", no_room)):
        assert refused.returncode == 1
        assert "enlarge the disk" in refused.stderr
    assert files(ledger) == before


def test_a_folder_is_migrated_once_and_not_while_its_node_runs(thaw):
    ledger = thaw("249b0461/used")
    lock = os.open(ledger.folder / "ledger/data/main-0", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    assert "in use by another process" in migrate(ledger, "main-0").stderr
    os.close(lock)
    assert "has been migrated from format 8" in migrate(ledger, "main-0").stdout
    before = files(ledger)
    again = migrate(ledger, "main-0")
    assert (again.returncode, "needs no migration" in again.stdout) == (0, True)
    assert files(ledger) == before


def test_the_check_and_a_migration_fail_on_a_data_folder_that_is_not_there(thaw):
    ledger = thaw("9ce1192c/whole")
    shutil.rmtree(ledger.folder / "ledger/data/main-0")
    assert node(ledger, "main-0", "--check").returncode == 1
    assert migrate(ledger, "main-0").returncode == 1
    assert not (ledger.folder / "ledger/data/main-0").exists()


@pytest.mark.parametrize("release", ["9ce1192c", "249b0461", "1858dafc", "4a168be5"])
def test_every_setting_of_the_release_still_loads(thaw, release):
    ledger = thaw("9ce1192c/whole")
    file = ledger.folder / "ledger/nodes/shard-0-0/node.toml"
    own = file.read_text().split("[block]")[0]
    file.write_text(own + (HERE / release / "settings.toml").read_text())
    checked = node(ledger, "shard-0-0", "--check")
    assert checked.returncode == 0, checked.stderr


def pay_by_key(ledger, payer):
    teller = json.loads((ledger.folder / "ledger/teller.json").read_text())
    headers = {"Authorization": f"Bearer {teller['token']}", "Idempotency-Key": "order-1"}
    body = {"from": str(payer), "to": "7", "amount": "250"}

    def attempt():
        url = teller["url"] + "/v1/transfers"
        response = requests.post(url, headers=headers, json=body, timeout=120)
        return response.status_code < 429 and response.json()

    paid = eventually("the teller answers", attempt)
    return paid["status"], paid["replayed"]


@pytest.mark.parametrize("name", FIRST)
def test_a_key_pays_once_on_a_migrated_ledger_whatever_history_it_lacks(thaw, name):
    # Account 6 has moved to another shard in some of the ledgers.
    ledger, payers = thaw(name), [2, 3, 6]
    with ledger.resumed(teller=True):
        before = ledger.balance(7)
        assert {pay_by_key(ledger, payer) for payer in payers} == {("credited", False)}
        ledger.kill("")
    with ledger.resumed(teller=True):
        assert {pay_by_key(ledger, payer) for payer in payers} == {("credited", True)}
        assert ledger.balance(7) == before + 3 * 250
