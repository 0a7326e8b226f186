"""A node tries a start on a released build's folder before it migrates it, and then has keys."""

import json
import os
import re
import shutil
import socket
import ssl
import subprocess
from contextlib import suppress

import pytest
import requests

from .conftest import HERE, KEDGE, MIGRATED
from .ledger import TIMEOUT_S, eventually


def node_command(name, *flags):
    paths = ["--config", f"ledger/nodes/{name}", "--data", f"ledger/data/{name}"]
    ports = [f"--set=listen.{side}=127.0.0.1:0" for side in ("peers", "clients")]
    return [KEDGE, "node", *paths, *ports, *flags]


def node(ledger, name, *flags):
    command = node_command(name, *flags)
    return subprocess.run(
        command, cwd=ledger.folder, capture_output=True, text=True, timeout=120, check=False
    )


def files(ledger):
    """Any write, also to a folder's names, changes one of these."""
    found = {path: path.stat() for path in (ledger.folder / "ledger").rglob("*")}
    return {path: (it.st_ino, it.st_size, it.st_mtime_ns) for path, it in found.items()}


@pytest.mark.parametrize("name", MIGRATED)
def test_the_check_passes_on_every_node_and_changes_nothing(thaw, name):
    ledger = thaw(name)
    before = files(ledger)
    for member in ledger.cluster()["nodes"]:
        checked = node(ledger, member, "--check")
        assert checked.returncode == 0, checked.stderr
        assert "A start will migrate it" in checked.stdout
        entries = int(re.search(r"(\d+) entries", checked.stdout)[1])
        assert (entries == 0) == member.startswith("verifier")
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

    checked, started = node(ledger, "shard-0-0", "--check"), node(ledger, "shard-0-0")
    assert (checked.returncode, started.returncode) == (1, 1)
    assert re.search("has failed the check.*checkpoint", checked.stderr)
    assert re.search("was not migrated.*checkpoint", started.stderr)
    assert files(ledger) == before


def test_a_disk_without_room_for_the_new_index_is_not_migrated(thaw):
    ledger, no_room = thaw("9ce1192c/whole"), f"--set=disk.reserve_bytes={2**60}"
    old_index = ledger.folder / "ledger/data/shard-0-0/index"
    (old_index / "tree/large").write_bytes(os.urandom(2**20))
    assert "about 1 MiB" in node(ledger, "shard-0-0", "--check", no_room).stdout

    shutil.rmtree(old_index)
    before = files(ledger)
    for flags in (["--check"], []):
        refused = node(ledger, "shard-0-0", no_room, *flags)
        assert refused.returncode == 1
        assert "enlarge the disk" in refused.stderr
    assert files(ledger) == before


def greet_as_the_first_release(listener, folder):
    """Answers one call as the node whose folder that is. Its hello begins with its version."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "certificate.pem", folder / "tls.key")
    with context.wrap_socket(listener.accept()[0], server_side=True) as caller:
        caller.sendall(bytes([8, 2]))
        with suppress(OSError):
            caller.recv(1)


@pytest.mark.parametrize("peer", ["shard-0-3", "main-1"])
def test_a_node_migrates_only_once_its_peers_of_the_first_release_have_stopped(thaw, peer):
    ledger = thaw("9ce1192c/whole")
    nodes = ledger.folder / "ledger/nodes"
    identity = ledger.folder / "ledger/data/shard-0-0/identity"
    before = identity.read_bytes()
    command = node_command("shard-0-0", f"--set=links.stall_ms={TIMEOUT_S * 1000}")
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as stopped:
        listener.settimeout(TIMEOUT_S)
        stopped.bind(("127.0.0.1", 0))
        file = nodes / "shard-0-0/peers.toml"
        listed = re.sub(r":\d+", f":{stopped.getsockname()[1]}", file.read_text())
        port = listener.getsockname()[1]
        file.write_text(re.sub(f"{peer} = .*", f'{peer} = "127.0.0.1:{port}"', listed, count=1))

        with subprocess.Popen(command, cwd=ledger.folder) as started:
            try:
                for _ in range(3):
                    greet_as_the_first_release(listener, nodes / peer)
                    assert identity.read_bytes() == before
                    # A call that breaks off does not show that the peer has stopped.
                    listener.accept()[0].close()
                listener.close()
                eventually("it has migrated", lambda: identity.read_bytes() != before)
            finally:
                started.kill()


def test_the_check_fails_on_a_data_folder_that_is_not_there(thaw):
    ledger = thaw("9ce1192c/whole")
    shutil.rmtree(ledger.folder / "ledger/data/main-0")
    assert node(ledger, "main-0", "--check").returncode == 1
    assert not (ledger.folder / "ledger/data/main-0").exists()


@pytest.mark.parametrize("release", ["9ce1192c", "249b0461", "1858dafc"])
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


@pytest.mark.parametrize("name", MIGRATED)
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
