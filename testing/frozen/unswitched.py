"""Runs a ledger's nodes and teller one by one, since `kedge dev` would raise its level."""

import json
import random
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

import requests

from .ledger import TIMEOUT_S, Ledger, eventually

ACTIONS = "read,pay,cancel,open,freeze,rekey,hold,refund,lend,events"


@contextmanager
def unswitched(ledger: Ledger) -> Iterator[Callable[[str], None]]:
    """Gives a function that restarts a node or the teller with the ledger's present program."""
    home = ledger.folder / "ledger"
    # Another ledger may have its ports, so it gets a loopback address of its own.
    host = ".".join(map(str, [127, *random.sample(range(1, 255), 3)]))
    for file in home.rglob("*.toml"):
        file.write_text(file.read_text().replace("127.0.0.1:", f"{host}:"))
    url = "http://" + tomllib.loads((home / "teller/teller.toml").read_text())["listen"]

    running: dict[str, tuple[subprocess.Popen[bytes], str]] = {}

    def start(name: str, line: str) -> None:
        log = stack.enter_context((home / f"{name}.log").open("a"))
        process = subprocess.Popen([ledger.binary, *line.split()], cwd=home, stdout=log, stderr=log)
        stack.enter_context(process)
        stack.callback(process.kill)
        running[name] = process, line

    def restart(name: str) -> None:
        process, line = running[name]
        process.terminate()
        process.wait(TIMEOUT_S)
        start(name, line)
        ledger.kedge(f"wait --timeout {TIMEOUT_S}")
        eventually("the teller listens", listens)

    def listens() -> bool:
        with suppress(requests.ConnectionError):
            return requests.get(url, timeout=TIMEOUT_S) is not None
        return False

    with ExitStack() as stack:
        for name in (it.name for it in (home / "data").iterdir()):
            start(name, f"node --config nodes/{name}/node.toml --data data/{name}")
        ledger.kedge(f"wait --timeout {TIMEOUT_S}")
        start("teller", "teller --config teller")
        eventually("the teller listens", listens)
        token = ledger.kedge(f"teller token {ACTIONS} --config ledger/teller").strip()
        (home / "teller.json").write_text(json.dumps({"url": url, "token": token}))
        yield restart
