"""The Debian package, installed by dpkg under a folder that stands for a machine's root.

It packages target/release/kedge, or the program that KEDGE names, such as dist/kedge.
"""

import gzip
import json
import os
import re
import shlex
import ssl
import subprocess
import time
from contextlib import ExitStack, contextmanager
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from testing.open_bugs.site import Site

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("KEDGE", REPOSITORY / "target/release/kedge")).resolve()
# Only a failing test waits this many seconds.
PATIENCE = 120
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}


def run(*command, cwd=None, **variables):
    done = subprocess.run(
        command,
        cwd=cwd,
        env=ENVIRONMENT | variables,
        capture_output=True,
        text=True,
        timeout=PATIENCE,
        check=False,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout.strip()


def build(folder, **variables):
    script = REPOSITORY / "deploy/build-deb"
    # The licences are gathered by Cargo.
    names = ["PATH", "HOME", "CARGO_HOME", "RUSTUP_HOME", "RUSTUP_TOOLCHAIN"]
    variables |= {name: os.environ[name] for name in names if name in os.environ}
    return run(script, PROGRAM, folder, DPKG_DEB_COMPRESSOR_LEVEL="1", **variables)


def dpkg(root, *arguments):
    # The folder has no shell or other packages, so the scripts run outside it, with DPKG_ROOT set.
    flags = [f"--root={root}", "--log=/dev/null", "--force-script-chrootless", "--force-depends"]
    return run("fakeroot", "dpkg", *flags, *arguments)


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    return build(tmp_path_factory.mktemp("package"))


@pytest.fixture
def root(package, tmp_path):
    root = tmp_path / "root"
    (root / "var/lib/dpkg").mkdir(parents=True)
    dpkg(root, "--install", package)
    return root


@contextmanager
def service(root, unit, instance):
    """Runs the installed unit's command, and stops it as systemd would."""
    text = (root / f"lib/systemd/system/{unit}@.service").read_text()
    words = shlex.split(re.search("^ExecStart=(.*)", text, re.MULTILINE)[1].replace("%i", instance))
    command = [f"{root}{word}" if word.startswith("/") else word for word in words]
    with subprocess.Popen(command, cwd=root, env=ENVIRONMENT) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture
def ports():
    """Pairs of ports that no other test's ledger will take, by the first of each."""
    site = Site()
    yield [int(site.address().split(":")[1]) for _ in range(11)]
    site.close(keep_folder=False)


def pay(port, certificate, token):
    trust = ssl.create_default_context(cafile=certificate)
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "order-1"}
    body = json.dumps({"from": "1001", "to": "1002", "amount": "250"})
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        connection = HTTPSConnection("127.0.0.1", port, context=trust, timeout=PATIENCE)
        try:
            connection.request("POST", "/v1/transfers", body, headers)
            return json.load(connection.getresponse())
        except ConnectionRefusedError:
            time.sleep(0.1)
        finally:
            connection.close()
    pytest.fail("the teller never listened")


def files(root):
    folders = ["etc/kedge", "etc/kedge-teller", "var/lib/kedge"]
    paths = (path for folder in folders for path in (root / folder).rglob("*"))
    return {path: hash(path.read_bytes()) for path in paths if path.is_file()}


def test_lintian_has_no_warning(package):
    run("lintian", "--fail-on", "error,warning", package)


def test_it_has_the_licences_of_its_libraries(root):
    with gzip.open(root / "usr/share/doc/kedge/third-party-licences.yaml.gz", "rt") as file:
        libraries = dict(it.split("\n", 1) for it in file.read().split("- package_name: "))
    assert "Permission is hereby granted" in libraries["tokio"]
    assert "Redistribution and use" in libraries["curve25519-dalek"]


def test_systemd_accepts_the_units_and_their_users_exist(root, tmp_path):
    units = sorted((root / "lib/systemd/system").iterdir())
    names = ["kedge-heal.service", "kedge-teller@.service", "kedge-webhooks@.service", "kedge@.service"]
    assert [unit.name for unit in units] == names
    users = [line.split(":")[0] for line in (root / "etc/passwd").read_text().splitlines()]
    for unit in units:
        text = unit.read_text()
        assert re.search("^User=(.*)", text, re.MULTILINE)[1] in users
        moved = tmp_path / unit.name
        moved.write_text(text.replace("ExecStart=", f"ExecStart={root}"))
        # With this flag a warning about the unit, such as a misspelt key, is a failure too.
        run("systemd-analyze", "verify", "--recursive-errors=no", moved)


def test_the_scripts_only_make_users_and_reload_units(package, tmp_path):
    run("dpkg-deb", "--control", package, tmp_path)
    scripts = [path.read_text() for path in tmp_path.glob("p*")]
    lines = {line.strip() for script in scripts for line in script.splitlines()}
    commands = sorted(line for line in lines if not re.match("$|#|if |fi$|set -e$", line))
    assert [command.split()[0] for command in commands] == ["systemctl", "systemd-sysusers"]
    assert "daemon-reload" in commands[0]


def test_it_pays_once_by_key_and_an_upgrade_and_a_purge_lose_nothing(root, ports, tmp_path):
    def kedge(line):
        command = [root / "usr/bin/kedge", *line.split()]
        return run(*command, cwd=tmp_path, HOME=tmp_path, KEDGE_CLUSTER="ledger/cluster.toml")

    *node_ports, teller_port = ports
    nodes = [f"localhost:{port}" for port in node_ports]
    topology = f"main = {nodes[:5]}\nshards = [{nodes[5:]}]\ntreasury = 1000\n"
    (tmp_path / "topology.toml").write_text(topology + "[settings.proof]\ncpu_ms = 10\n")
    kedge("init topology.toml --force --allow-no-store")
    run("cp", "--archive", tmp_path / "ledger/nodes", "--no-target-directory", root / "etc/kedge")

    with ExitStack() as running:
        names = [folder.name for folder in (root / "etc/kedge").iterdir()]
        processes = [running.enter_context(service(root, "kedge", name)) for name in names]
        kedge("bootstrap")
        kedge("key new custodian.key")
        kedge("teller init root/etc/kedge-teller/bank --key custodian.key --rows 1")
        kedge(f"open 1001 1002 --owner {kedge('key show custodian.key')}")
        kedge("pay 0 1001 1000")

        teller = root / "etc/kedge-teller/bank"
        settings = teller / "teller.toml"
        settings.write_text(
            re.sub("(?m)^listen = .*", f'listen = "127.0.0.1:{teller_port}"', settings.read_text())
        )
        token = kedge("teller token pay --config root/etc/kedge-teller/bank")
        with service(root, "kedge-teller", "bank"):
            first = pay(teller_port, teller / "teller.pem", token)
        assert (first.get("status"), first.get("replayed")) == ("credited", False), first

        later = build(tmp_path, SOURCE_DATE_EPOCH=str(int(time.time())))
        assert ") over (" in dpkg(root, "--install", "--refuse-downgrade", "-E", later)
        with service(root, "kedge-teller", "bank"):
            again = pay(teller_port, teller / "teller.pem", token)
        assert (again.get("id"), again.get("replayed")) == (first["id"], True), again
        assert re.search(r"\b250\b", kedge("balance 1002"))
        assert [process.poll() for process in processes] == [None] * 10

    before = files(root)
    assert {teller / "custodian.key", root / "var/lib/kedge/shard-0-0/identity"} <= before.keys()
    dpkg(root, "--purge", "kedge")
    assert not (root / "usr/bin/kedge").exists()
    assert files(root) == before
