"""python -m testing.review.keyed.rolling OLD NEW rolls a ledger between two builds, under keyed load.

NEW must have a higher level than OLD. The nodes and two tellers go forward, back and forward again.
Then the level is switched through crashes, with one old node in each committee, and a main member
and a shard's member get new keys. It fails unless every payment is credited exactly once, and every
step's credit p99 is within the limit. With --same-level, it stops before the switch.
"""

import argparse
import csv
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from ..api import until
from ..ledger import DevLedger
from ..promises.verdict import print_promises
from .tellers import free_port

Step = tuple[str, float, float]

LATE = ["main-4", "shard-0-4", "shard-1-4"]
WITHOUT_LATE = [word for node in LATE for word in ("--without", node)]
RESTART = "please restart "


def require(holds: object, complaint: object) -> None:
    if not holds:
        raise RuntimeError(complaint)


class Fleet(DevLedger):
    """Does for the nodes and the tellers what systemd would."""

    def __init__(self, old: Path, new: Path, folder: Path) -> None:
        DevLedger.__init__(self, old, folder)
        self.old, self.new = old, new
        self.tellers: list[Path] = []

    def open_with_tellers(self) -> None:
        log = self.folder.with_suffix(".log")
        with log.open("w") as file:
            command = self.command("dev", "--dir", self.folder, "--custodial", "--accounts", 10000)
            self.children.append(subprocess.Popen(command, stdout=file, stderr=file))
        until(lambda: "\nready" in "\n" + log.read_text(), f"`ready` in {log}")
        self.meet()
        first = json.loads((self.folder / "teller.json").read_text())
        self.argv["teller-0"], self.pids["teller-0"] = first["argv"], first["pid"]
        listen = f"127.0.0.1:{free_port()}"
        self.argv["teller-1"] = [*first["argv"][:4], "--listen", listen]
        self.start("teller-1")
        self.tellers = [self.folder / "teller.json", self.folder / "second-teller.json"]
        self.tellers[1].write_text(json.dumps(first | {"url": f"http://{listen}"}))
        self.await_tellers()

    def await_tellers(self) -> None:
        def listens(file: Path) -> bool:
            url = urlsplit(json.loads(file.read_text())["url"])
            with socket.socket() as probe:
                return probe.connect_ex((url.hostname, url.port)) == 0

        until(lambda: all(map(listens, self.tellers)), "the tellers to listen")

    def run(self, *words: object) -> str:
        done = self.cli(*words)
        require(done.returncode == 0, f"{words}: {done.stderr}")
        return str(done.stdout)

    def restart(self, name: str, build: Path) -> None:
        if name in self.pids:
            self.stop(name, number=signal.SIGTERM)
        self.argv[name] = [build, *self.argv[name][1:]]
        self.start(name)

    def roll(self, build: Path, *flags: str) -> None:
        self.kedge = build
        words = ["roll", "--cluster", self.cluster_file, *flags, "--", "echo", RESTART + "{node}"]
        with subprocess.Popen(self.command(*words), stderr=subprocess.PIPE, text=True) as roll:
            said = []
            for line in roll.stderr or []:
                said.append(line)
                if line.startswith(RESTART):
                    self.restart(line.removeprefix(RESTART).strip(), build)
        require(roll.returncode == 0, "".join(said))
        self.restart_tellers(build)

    def restart_tellers(self, build: Path) -> None:
        for teller in ("teller-0", "teller-1"):
            self.restart(teller, build)
            self.await_tellers()

    def folder_version(self, node: str) -> str:
        return str((self.data(node) / "identity").read_text().split()[1])

    def late_statuses(self) -> list[Any]:
        members = [it for committee in self.status().values() for it in committee["members"]]
        return [it["status"] or {} for it in members if it["name"] in LATE]

    def forward(self) -> None:
        self.kedge = self.new
        require("has no level" in self.cli("upgrade").stderr, "it switches with old nodes")
        self.roll(self.new)

    def back(self) -> None:
        self.roll(self.old)

    def forward_again(self) -> None:
        self.stop(*LATE, number=signal.SIGTERM)
        self.roll(self.new, *WITHOUT_LATE)

    def switch(self) -> None:
        """The command and each committee's leader crash as soon as a main member has raised itself."""
        self.wait(*(it for it in self.pids if not it.startswith("teller")))
        before, main = self.folder_version("main-0"), self.members("main")
        leaders = [it["leader"] for it in self.status().values()]
        upgrade = self.begin("upgrade", *WITHOUT_LATE)
        while all(self.folder_version(it) == before for it in main):
            require(upgrade.poll() is None, "the switch did not begin")
        upgrade.kill()
        self.stop(*leaders)
        upgrade.wait()
        for node in leaders:
            self.start(node)
        self.insist("upgrade", *WITHOUT_LATE)

    def late_nodes_return(self) -> None:
        """They learn nothing while they are old, and the old build refuses a raised folder."""
        for node in LATE:
            self.start(node)
        until(
            lambda: all(
                "upgrade this node" in str(it.get("alarms")) for it in self.late_statuses()
            ),
            "the old nodes to ask for the upgrade",
        )
        editions = [it["edition"] for it in self.late_statuses()]
        require(max(editions) < self.status()["main"]["members"][0]["status"]["edition"], editions)
        for node in LATE:
            self.restart(node, self.new)
        self.wait()
        self.stop("shard-0-0", number=signal.SIGTERM)
        old = [self.old, *self.argv["shard-0-0"][1:]]
        said = subprocess.run(old, capture_output=True, text=True, check=False, timeout=60).stderr
        require("which this build cannot read" in said, said)
        self.start("shard-0-0")
        self.wait()

    def new_keys(self) -> None:
        for node in ("main-0", "shard-1-0"):
            self.stop(node)
            self.insist("replace", "--dir", self.folder, "--node", node)
            shutil.rmtree(self.data(node))
            self.start(node)
            self.wait()
            self.run("revoke", node)

    def replace_tokens(self) -> bool:
        """As the manual asks after an upgrade. It gives whether only the new tokens then work."""
        stale = Path(shutil.copy(self.cluster_file, self.folder / "stale.toml"))
        token = self.run("token", "operate", "--expires-in", "never").strip()
        text = re.sub(r'(?m)^token = ".*"', f'token = "{token}"', stale.read_text())
        self.cluster_file.write_text(text)  # The tellers of `kedge dev` share it.
        self.restart_tellers(self.new)
        self.run("revoke", 0)
        load = ["--workload", "peak", "--rate", 100, "--seconds", 2, "--check"]
        self.run("bench", "--keyed", *load, *(f"--teller={it}" for it in self.tellers))
        return "revoked" in self.cli("balance", 1, "--cluster", stale).stderr


def exercise(fleet: Fleet, flags: argparse.Namespace) -> tuple[list[Step], Any]:
    """Gives each step with its seconds into the load, and the load's report."""
    start = time.time() + 5
    words = ["bench", "--cluster", fleet.cluster_file, "--keyed", "--wait-for", "credited"]
    words += ["--workload", "peak", "--rate", flags.rate, "--seconds", flags.seconds, "--check"]
    words += ["--json", "--start-at", start, "--outcomes", flags.dir / "outcomes.csv"]
    words += [word for file in fleet.tellers for word in ("--teller", file)]
    # The load's check reads a roster with new keys in it, so it has the new build throughout.
    load = subprocess.Popen([flags.new, *map(str, words)], stdout=subprocess.PIPE, text=True)
    fleet.children.append(load)

    def steady() -> None:
        time.sleep(10)

    def forward() -> None:
        fleet.roll(fleet.new)

    time.sleep(start - time.time())
    steps: list[Step] = []
    plan: list[Callable[[], None]] = [steady, fleet.forward, fleet.back, fleet.forward_again]
    plan += [fleet.switch, fleet.late_nodes_return, fleet.new_keys]
    for step in [steady, forward, fleet.back, forward] if flags.same_level else plan:
        require(load.poll() is None, "the load has ended")
        began = time.time() - start
        step()
        time.sleep(2)
        steps.append((step.__name__, began, time.time() - start))
    require(steps[-1][2] < flags.seconds, f"the steps took {steps[-1][2]:.0f} s; raise --seconds")
    printed = load.communicate()[0]
    require(load.returncode == 0, f"the load failed: {printed}")
    return steps, json.loads(printed)


def pronounce(steps: list[Step], report: Any, flags: argparse.Namespace) -> bool:
    with (flags.dir / "outcomes.csv").open() as file:
        rows = list(csv.DictReader(file))
    credited = [it for it in rows if it["outcome"] == "credited"]
    worst_ms = 0
    for name, began, ended in [*steps, ("all steps", steps[1][1], steps[-1][2])]:
        during = [it for it in credited if began <= int(it["at_us"]) / 1e6 < ended]
        ms = sorted((int(it["credited_us"]) - int(it["at_us"])) // 1000 for it in during)
        p99_ms = ms[len(ms) * 99 // 100]
        worst_ms = max(worst_ms, p99_ms)
        print(
            f"{name:18} {ended - began:5.1f} s  {len(ms):7} paid  p99 {p99_ms} ms  max {ms[-1]} ms"
        )
    is_exact = report["check"]["ok"] and len(credited) == len(rows) == report["offered"]
    print(f"{len(credited)} of {report['offered']} credited, check {report['check']['ok']}")
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    print(f"worst p99 {worst_ms} ms")
    is_quick = worst_ms <= flags.p99_ms
    verdicts = {"B43": is_exact} | ({} if flags.same_level else {"B64": is_exact and is_quick})
    broken = {promise: [worst_ms] for promise, holds in verdicts.items() if not holds}
    print_promises(Counter(list(verdicts)), broken, only_checked=True)
    return bool(is_exact and is_quick)


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(
        prog="python -m testing.review.keyed.rolling", description=__doc__
    )
    parser.add_argument("old", type=path, help="the earlier build of `kedge`")
    parser.add_argument("new", type=path, help="the later one")
    parser.add_argument("--same-level", action="store_true", help="only roll, with no switch")
    parser.add_argument("--rate", type=int, default=1000, help="payments a second")
    parser.add_argument("--seconds", type=int, default=150, help="the load must outlast the steps")
    parser.add_argument("--p99-ms", type=int, default=1500, help="the limit for each step")
    parser.add_argument("--dir", type=path, help="a new folder for the logs, which is then kept")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="kedge-rolling-") as scratch:
        flags.dir = flags.dir or Path(scratch)
        flags.dir.mkdir(exist_ok=True)
        fleet = Fleet(flags.old, flags.new, flags.dir / "ledger")
        try:
            fleet.open_with_tellers()
            steps, report = exercise(fleet, flags)
            require(flags.same_level or fleet.replace_tokens(), "the old token still works")
        finally:
            fleet.close()
        return 0 if pronounce(steps, report, flags) else 1


if __name__ == "__main__":
    sys.exit(main())
