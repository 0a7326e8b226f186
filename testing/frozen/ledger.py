"""A ledger under `kedge dev`, driven only by its commands and its HTTP interface."""

import json
import os
import select
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, TypeVar

from testing import processes

Json = Any
T = TypeVar("T")

# Only a failing test waits this long.
TIMEOUT_S = 120

RESTORED_TOPOLOGY = f"""
main = {[f"127.0.0.1:{port}" for port in range(20482, 20492, 2)]}
shards = [{[f"127.0.0.1:{port}" for port in range(20492, 20502, 2)]}]

[settings]
block.interval_ms = 50
gateway.plain_on_loopback = true
proof.cpu_ms = 5
store.log_segment_bytes = 65536
"""


def eventually(what: str, attempt: Callable[[], T | None]) -> T:
    """Calls `attempt` until it returns something true."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)
    return result


class Ledger:
    """A folder that holds a ledger in `ledger/`, and the files that its users keep beside it."""

    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.folder = folder
        self.cluster_file = folder / "ledger/cluster.toml"

    @contextmanager
    def running(self, flags: str = "") -> Iterator["Ledger"]:
        """Makes or resumes the ledger, and stops all its nodes afterwards."""
        with self.start(f"dev --dir ledger {flags}") as dev:
            assert dev.stdout
            has_spoken = select.select([dev.stdout], [], [], TIMEOUT_S)[0]
            assert has_spoken, f"the ledger in {self.folder} did not become ready"
            assert dev.stdout.readline().startswith("ready"), f"cannot open {self.folder}"
            yield self

    @contextmanager
    def restored(self, tables: str = "") -> Iterator["Ledger"]:
        """Restores the folder `backup` into a new ledger of one shard, and runs that."""
        with TemporaryDirectory(dir=self.folder) as name:
            new = Path(name).name
            (self.folder / new / "topology.toml").write_text(RESTORED_TOPOLOGY + tables)
            self.kedge(
                f"restore backup {new}/topology.toml --dir {new}/ledger"
                " --genesis ledger/operator/genesis.bin"
                " --accounts-seed ledger/operator/accounts.seed"
            )
            # This file lets `kedge dev` run the folder, and move it to free ports if it must.
            (self.folder / new / "ledger/dev.pid").touch()
            with Ledger(self.binary, self.folder / new).running() as restored:
                yield restored

    @contextmanager
    def start(self, line: str) -> Iterator["subprocess.Popen[str]"]:
        """Runs a command beside the caller, and ends it with the block."""
        with self._spawn(line, stderr=None) as process:
            try:
                yield process
            finally:
                process.terminate()

    def kedge(self, line: str, exit_code: int | set[int] = 0) -> str:
        """Runs a command in the folder, checks its exit code, and returns its stdout."""
        return self._run(line, exit_code if isinstance(exit_code, set) else {exit_code})[0].strip()

    def refusal(self, line: str) -> str:
        """Runs a command that must fail, and returns all that it said."""
        return "".join(self._run(line, set(range(1, 7))))

    def ask(self, line: str, exit_code: int = 0) -> Json:
        """Runs a command that talks to the ledger, and returns its JSON."""
        return json.loads(self.kedge(f"{line} --json --timeout {TIMEOUT_S}", exit_code))

    def http(self, path: str, body: Json = None, token: str = "", node: str = "main-0") -> Json:
        """Makes one call, and repeats it for as long as the answer says to."""
        cluster = self.cluster()
        headers = {
            "Authorization": f"Bearer {token or cluster['token']}",
            "Content-Type": "application/json",
        }

        def attempt() -> Json:
            with closing(HTTPConnection(cluster["nodes"][node], timeout=TIMEOUT_S)) as connection:
                if body is None:
                    connection.request("GET", path, headers=headers)
                else:
                    connection.request("POST", path, json.dumps(body), headers)
                answer = json.load(connection.getresponse())
            return None if "retry_after_ms" in answer else answer

        return eventually(f"{path} is answered", attempt)

    def shop(self, library: Path, order: str, customer: int, shop: int, price: int) -> None:
        """Charges an order with the released example shop, on the Python client in `library`."""
        files = ["shop.py", str(self.cluster_file), "owner.key"]
        command = [sys.executable, *files, order, str(customer), str(shop), str(price)]
        environment = os.environ | {"PYTHONPATH": str(library), "PYTHONDONTWRITEBYTECODE": "1"}
        subprocess.run(command, cwd=self.folder, env=environment, check=True, timeout=TIMEOUT_S)

    def resend(self, payment: Json, exit_code: int = 0) -> Json:
        """Sends a payment again, with the nonce and the salt that its first run printed."""
        line = f"pay {payment['terms']} --nonce {payment['nonce']} --salt {payment['salt']}"
        return self.ask(line, exit_code)

    def balance(self, account: int) -> int:
        return int(self.http(f"/v1/accounts/{account}")["balance"])

    def cluster(self) -> Json:
        return tomllib.loads(self.cluster_file.read_text())

    def kill(self, prefix: str) -> None:
        """Kills the nodes whose names start with `prefix`, as a crash would."""
        nodes = json.loads((self.folder / "ledger/nodes.json").read_text())
        pids = [it["pid"] for it in nodes if it["name"].startswith(prefix)]
        assert processes.end(pids, self.folder), f"no node of {prefix}* was running"

    def _run(self, line: str, exit_codes: set[int]) -> tuple[str, str]:
        with self._spawn(line, stderr=subprocess.PIPE) as process:
            try:
                printed, said = process.communicate(timeout=2 * TIMEOUT_S)
            finally:
                process.kill()
        assert process.returncode in exit_codes, f"kedge {line}: exit {process.returncode}: {said}"
        return printed, said

    def _spawn(self, line: str, stderr: int | None) -> "subprocess.Popen[str]":
        return subprocess.Popen(
            [self.binary, *line.split()],
            cwd=self.folder,
            env=os.environ | {"KEDGE_CLUSTER": str(self.cluster_file)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=stderr,
            text=True,
        )
