"""Spares take the seats of a shard's members, while the old machines may be only asleep."""

import json
import random
import re
import signal

from ..api import until
from ..trials.trial import Trial

#: How long a member must be out before a healer may give its seat away.
AFTER_MS = 3000


def add_spares(trial: Trial, count: int) -> None:
    ledger = trial.ledger
    for _ in range(count):
        host, before = ledger.new_machine(), set((ledger.folder / "nodes").iterdir())
        ledger.insist("prepare", "--dir", ledger.folder, "--spare", host)
        (new,) = set((ledger.folder / "nodes").iterdir()) - before
        ledger.place(new.name, host)
    ledger.insist("admit", "--dir", ledger.folder)


def start_healer(trial: Trial, name: str) -> None:
    """Its file has no key of the operator's."""
    ledger = trial.ledger
    text = re.sub(r"(?m)^(token|\w+_key) = .*\n", "", ledger.cluster_file.read_text())
    token = ledger.insist("token", "heal").strip()
    (file := ledger.folder / f"{name}.toml").write_text(f'token = "{token}"\n{text}')
    ledger.pids[name] = ledger.spawn(ledger.command("heal", "--cluster", file), name)


def await_spares(trial: Trial, seats: list[str]) -> None:
    """Each spare is then known by its seat's name, and the old machine as `old-` and its address."""
    ledger = trial.ledger

    def seated() -> dict[str, str] | None:
        spares = json.loads(ledger.cli("status", "--json").stdout)["spares"]
        found = {
            it["seat"]: it["name"] for it in spares if it["seat"] and it["name"] in ledger.argv
        }
        return found if set(found) == set(seats) else None

    for seat, spare in until(seated, f"spares for {seats}").items():
        if seat in ledger.pids:
            ledger.pids[f"old-{ledger.hosts[seat]}"] = ledger.pids[seat]
        for table in (ledger.argv, ledger.hosts, ledger.pids):
            table[seat] = table.pop(spare)
    ledger.wait()


def spares(trial: Trial) -> None:
    """Four of a shard's five machines are replaced, two at a time, and no teller gets a new file."""
    ledger, shard = trial.ledger, random.randrange(2)
    add_spares(trial, 4)
    first, members = ledger.status()[shard]["leader"], ledger.members(shard)
    members.sort(key=lambda it: it != first)
    healers = ["healer-0", "healer-1"]
    for name in healers:
        start_healer(trial, name)
    for sleeper, dead in (members[:2], members[2:4]):
        old = f"old-{ledger.hosts[sleeper]}"
        ledger.send(sleeper, signal.SIGSTOP)
        ledger.stop(dead)
        await_spares(trial, [sleeper, dead])
        ledger.send(old, signal.SIGCONT)
        ledger.stop(healers.pop())
    trial.tellers.processes.stop("teller-0")
    trial.tellers.start("teller-0")
    ledger.stop(*(it for it in ledger.pids if it.startswith("old-")))
