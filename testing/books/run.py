"""A ledger with two tellers of its own, a consumer of events, and faults for all of them."""

import json
import os
import random
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import requests

from testing import processes
from testing.ports import claim_ports

#: Only a failing run waits this many seconds for anything.
PATIENCE = 120


class Run(ExitStack):
    """Leaving it ends every process that it has started."""

    def __init__(self, kedge: str, folder: Path) -> None:
        super().__init__()
        self.kedge, self.folder = kedge, folder
        self.token = json.loads((folder / "teller.json").read_text())["token"]
        self.nodes = {it["name"]: it for it in json.loads((folder / "nodes.json").read_text())}
        self.log = self.enter_context((folder / "logs/started-again.log").open("w"))
        ports = claim_ports(self)
        self.addresses = [f"127.0.0.1:{next(ports)}" for _ in range(2)]
        self.tellers = [self.start_teller(it) for it in self.addresses]
        self.events: list[dict[str, Any]] = []
        self.cursor, self.connections = "beginning", 0
        self.is_over = threading.Event()
        self.callback(self.is_over.set)

    def start(self, command: list[str]) -> subprocess.Popen[bytes]:
        process = self.enter_context(subprocess.Popen(command, stdout=self.log, stderr=self.log))
        self.callback(process.kill)
        return process

    def start_teller(self, address: str) -> subprocess.Popen[bytes]:
        folder = str(self.folder / "teller")
        return self.start([self.kedge, "teller", "--config", folder, "--listen", address])

    def command(self, *words: object) -> str:
        flags = ["--cluster", str(self.folder / "cluster.toml"), "--timeout", str(PATIENCE)]
        return subprocess.check_output([self.kedge, *map(str, words), *flags], text=True)

    def send(self, method: str, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        """Sends the same request with the same key, to any teller, until it has an answer."""
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": os.urandom(9).hex()}
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline and not self.is_over.is_set():
            url = f"http://{random.choice(self.addresses)}{path}"
            with suppress(requests.RequestException):
                answer = requests.request(method, url, json=body, headers=headers, timeout=30)
                if answer.status_code in (200, 201, 402, 409):
                    return dict(answer.json())
                if answer.status_code != 429 and answer.status_code < 500:
                    raise RuntimeError(f"{method} {path} {body} was refused: {answer.text}")
            time.sleep(0.05)
        raise TimeoutError(f"{method} {path} had no answer")

    def consume(self) -> None:
        """Follows the stream as a browser would, from one teller and then the other."""
        while not self.is_over.wait(0.05):
            self.connections += 1
            url = f"http://{self.addresses[self.connections % 2]}/v1/events/stream"
            headers = {"Authorization": f"Bearer {self.token}", "Last-Event-ID": self.cursor}
            with (
                suppress(requests.RequestException),
                requests.get(url, headers=headers, stream=True, timeout=30) as stream,
            ):
                message: dict[str, str] = {}
                for line in stream.iter_lines() if stream.ok else ():
                    name, _, value = line.decode().partition(": ")
                    message[name] = value
                    if not line:
                        self.events += [json.loads(message["data"])] if "data" in message else []
                        self.cursor, message = message["id"], {}

    def crash_teller(self, index: int) -> None:
        self.tellers[index].kill()
        self.tellers[index].wait()
        self.tellers[index] = self.start_teller(self.addresses[index])

    def crash_leader(self, committee: str) -> None:
        """The node comes back once its successor has had time to take over."""

        def leader() -> str | None:
            self.command("wait")
            # An election can begin at any moment, and this command fails during one.
            with suppress(subprocess.CalledProcessError):
                status = json.loads(self.command("status", "--json"))
                leaders = (it["leader"] or "" for it in [status["main"], *status["shards"]])
                return next((it for it in leaders if it.startswith(committee)), None)
            return None

        deadline = time.monotonic() + PATIENCE
        while not (name := leader()):
            assert time.monotonic() < deadline, f"{committee} has no leader"
            time.sleep(0.1)
        node = self.nodes[name]
        assert processes.end([node["pid"]], self.folder), f"{name} had ended"
        time.sleep(1.5)
        node["pid"] = self.start(node["argv"]).pid

    def stop_shard(self, shard: int, seconds: float) -> None:
        pids = [self.nodes[f"shard-{shard}-{seat}"]["pid"] for seat in range(5)]
        with processes.paused(pids, self.folder):
            time.sleep(seconds)
