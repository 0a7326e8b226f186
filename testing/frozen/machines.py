"""Runs a ledger's nodes and teller one by one, since `kedge dev` would migrate and switch it."""

import json
import random
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import requests

from .ledger import TIMEOUT_S, Ledger, eventually

ACTIONS = "read,pay,cancel,open,freeze,rekey,hold,refund,lend,events"


class Machines:
    """Does for a ledger what systemd would, with whichever program the ledger has at the time."""

    def __init__(self, ledger: Ledger, stack: ExitStack) -> None:
        self.ledger, self.stack, self.home = ledger, stack, ledger.folder / "ledger"
        self.nodes = self._live_machines()
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        # Another ledger may have its ports, so it gets a loopback address of its own.
        host = ".".join(map(str, [127, *random.sample(range(1, 255), 3)]))
        for file in self.home.rglob("*.toml"):
            file.write_text(file.read_text().replace("127.0.0.1:", f"{host}:"))
        self._list_addresses()

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self._spawn(node, f"node --config nodes/{node}/node.toml --data data/{node}")

    def migrate(self) -> None:
        for node in self.nodes:
            self.ledger.kedge(f"migrate --config ledger/nodes/{node} --data ledger/data/{node}")

    def folder_version(self, node: str) -> int:
        return int((self.home / "data" / node / "identity").read_text().split()[1])

    def kill(self, *names: str) -> None:
        for name in names:
            self.running[name].kill()
        self.stop(*names)

    def start_teller(self) -> None:
        url = "http://" + tomllib.loads((self.home / "teller/teller.toml").read_text())["listen"]

        def listens() -> bool:
            with suppress(requests.ConnectionError):
                return requests.get(url, timeout=TIMEOUT_S) is not None
            return False

        self._spawn("teller", "teller --config teller")
        eventually("the teller listens", listens)
        if not (self.home / "teller.json").exists():
            token = self.ledger.kedge(f"teller token {ACTIONS} --config ledger/teller")
            (self.home / "teller.json").write_text(json.dumps({"url": url, "token": token}))

    def stop(self, *names: str) -> None:
        for name in names:
            process = self.running.pop(name)
            process.terminate()
            process.wait(TIMEOUT_S)

    def restart(self, node: str) -> None:
        self.stop(node)
        self.start(node)
        self.wait()

    def wait(self) -> None:
        self.ledger.kedge(f"wait --timeout {TIMEOUT_S}")

    def _live_machines(self) -> list[str]:
        """Those that have data, but for any whose seat a spare has taken."""
        names = {it.name for it in (self.home / "data").iterdir()}
        files = self.home.glob("nodes/spare-*/node.toml")
        spares = [tomllib.loads(it.read_text())["listen"]["clients"] for it in files]
        healed = {seat for seat, at in self.ledger.cluster()["nodes"].items() if at in spares}
        return sorted(names - healed)

    def _list_addresses(self) -> None:
        """Gives every node the operator's addresses, which overrule those in the roster."""
        cluster = self.ledger.cluster()
        lines = [f"edition = {cluster.get('edition', 0)}"]
        for node, clients in cluster["nodes"].items():
            host, port = clients.split(":")
            lines += [f'peers.{node} = "{host}:{int(port) - 1}"', f'clients.{node} = "{clients}"']
        for node in self.nodes:
            (self.home / "nodes" / node / "peers.toml").write_text("\n".join(lines))

    def _spawn(self, name: str, line: str) -> None:
        log = self.stack.enter_context((self.home / f"{name}.log").open("a"))
        command = [str(self.ledger.binary), *line.split()]
        process = subprocess.Popen(command, cwd=self.home, stdout=log, stderr=log)
        self.running[name] = self.stack.enter_context(process)
        self.stack.callback(process.kill)


@contextmanager
def machines_of(ledger: Ledger) -> Iterator[Machines]:
    """Starts nothing yet. Whatever is started ends with the block."""
    with ExitStack() as stack:
        yield Machines(ledger, stack)


@contextmanager
def unswitched(ledger: Ledger) -> Iterator[Machines]:
    """Runs every node and the teller, at the level that the ledger has."""
    with machines_of(ledger) as machines:
        machines.start(*machines.nodes)
        machines.wait()
        machines.start_teller()
        yield machines
