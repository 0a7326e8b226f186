#!/usr/bin/env python3
"""Measures shards of 16 million accounts, each at 16,000 payments a second.

`size` compares one with a shard of 625,000, and restarts a member. `reads` shows what readers cost
the payments of two. `history` reads pages, and again at ten times the history. It needs Linux,
`wrk`, 32 GB of memory, and a disk that is otherwise idle.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

RATE, PAGES, SMALL, SEATS = 16_000, 2000, 625_000, 5
# `kedge dev` lengthens the first two, which are put back to a real ledger's.
FLAGS = "--set=block.group_commit_us=2000 --set=gateway.batch_wait_us=4000 --balance=1000000000"
FLOOD = """request = function()
  local tail = math.random(2) == 1 and "" or "/statement?order=desc&limit=20"
  return wrk.format("GET", ("/v1/accounts/%%d%%s"):format(math.random(%d), tail))
end"""


def show(case: str, **figures: object) -> None:
    """Prints one line of results."""
    print(case, *(f"{name}={value}" for name, value in figures.items()), flush=True)


def peak_mb(pid: int) -> int:
    """The most memory that a process has had resident."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024 // 10**6


class Ledger:
    """A running trial ledger, whose object store is in memory."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.program: str = options.kedge
        self.seconds: int = options.seconds
        self.folder = folder
        cluster = tomllib.loads((folder / "cluster.toml").read_text())
        self.accounts: int = cluster["trial"]["accounts"]
        self.addresses: dict[str, str] = cluster["nodes"]
        nodes = json.loads((folder / "nodes.json").read_text())
        self.members = {it["name"]: it for it in nodes if it["name"].startswith("shard")}
        rate = RATE * len(self.members) // SEATS
        self.zipf = f"--workload=peak --rate={rate} --seconds={self.seconds}"

    def kedge(self, command: str) -> str:
        """What a command prints."""
        words = [self.program, *command.split(), f"--cluster={self.folder}/cluster.toml"]
        return subprocess.check_output(words, text=True)

    def shards(self) -> Any:
        """The status of each shard."""
        return json.loads(self.kedge("status --json"))["shards"]

    def even(self) -> str:
        """Writes a trace in which all accounts are as busy, and gives the flag that sends it."""
        with (self.folder / "even.csv").open("w") as trace:
            trace.write("at_us,from,to,amount\n")
            for nth in range(RATE * self.seconds):
                payer, payee = random.sample(range(1, self.accounts + 1), 2)
                trace.write(f"{nth * 10**6 // RATE},{payer},{payee},1\n")
        return f"--trace={trace.name}"

    def used(self) -> tuple[int, int]:
        """The members' CPU time outside proofs in µs, and the bytes that the disk has taken."""
        counters = [it["status"]["counters"] for shard in self.shards() for it in shard["members"]]
        cpu_us = sum(it["process_cpu_us"] - it["proof_cpu_us"] for it in counters)
        # /proc/PID/io would count a whole cached folio at each sync.
        device = self.folder.stat().st_dev
        stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        return cpu_us, int(stat.read_text().split()[6]) * 512

    def bench(self, case: str, flags: str) -> None:
        """Prints each p99 in ms, and what a payment costs one member."""
        before = self.used()
        report = json.loads(self.kedge(f"bench --json {flags}"))
        if report["credited"] != report["offered"]:
            raise RuntimeError(f"{case}: {report['credited']} of {report['offered']} were paid")
        cpu_us, written = (
            (now - then) / report["offered"] / SEATS
            for now, then in zip(self.used(), before, strict=True)
        )
        waits = ("ack", "final", "credit", "balance", "status", "statement")
        found = {it: report.get(f"{it}_ms") for it in waits}
        p99s = {name: it["p99"] for name, it in found.items() if it and it["count"]}
        show(case, cpu_us=round(cpu_us, 1), bytes=round(written), **p99s)

    def query_ns(self) -> list[int]:
        """The CPU time of each member's threads for reads of the past."""
        return [
            sum(
                int((thread / "schedstat").read_text().split()[0])
                for thread in Path(f"/proc/{member['pid']}/task").iterdir()
                if "query" in (thread / "comm").read_text()
            )
            for member in self.members.values()
        ]

    def pages(self, case: str) -> None:
        """Adds 2,000 pages a second, and prints what one costs, and the busiest member's share."""
        before = self.query_ns()
        self.bench(case, f"{self.zipf} --seed=1 --reads=0,0,{PAGES / RATE}")
        used = [now - then for now, then in zip(self.query_ns(), before, strict=True)]
        page_us = round(sum(used) / 1000 / PAGES / self.seconds)
        show(case, page_us=page_us, share=round(max(used) / sum(used), 2))

    def is_ready(self, name: str) -> bool:
        """Whether a member answers clients."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            opener.open(f"http://{self.addresses[name]}/readyz").close()
        except OSError:
            return False
        return True


@contextmanager
def running(words: list[str]) -> Iterator[subprocess.Popen[str]]:
    """Runs a program meanwhile."""
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def started(options: argparse.Namespace, shape: str) -> Iterator[Ledger]:
    """A new ledger, which is audited after use."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "ledger"
        store = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        flags = f"dev --dir={folder} --custodial --set=objects.url={store} {FLAGS} {shape}"
        dev = stack.enter_context(running([options.kedge, *flags.split()]))
        next(line for line in dev.stdout or [] if line.startswith("ready"))
        ledger = Ledger(options, folder)
        os.sync()
        yield ledger
        ledger.kedge("audit")


def restart(ledger: Ledger) -> None:
    """Kills a follower under load twice, and starts it on its own disk and then on an empty one."""
    leader = ledger.shards()[0]["leader"]
    name, member = next(it for it in ledger.members.items() if it[0] != leader)
    load = f"bench --cluster={ledger.folder}/cluster.toml --workload=peak --rate={RATE}"
    with ExitStack() as stack:
        stack.enter_context(running([ledger.program, *load.split(), "--seconds=120"]))
        time.sleep(5)
        pid = member["pid"]
        for case in ("killed", "empty"):
            os.kill(pid, signal.SIGKILL)
            time.sleep(1)
            if case == "empty":
                shutil.rmtree(member["data_dir"])
            began, node = time.monotonic(), stack.enter_context(running(member["argv"]))
            while node.poll() is None and not ledger.is_ready(name):
                time.sleep(0.05)
            ready_s, pid = round(time.monotonic() - began, 1), node.pid
            ledger.kedge(f"wait {name}")
            show(case, ready_s=ready_s, peak_mb=peak_mb(pid))


def size(options: argparse.Namespace) -> None:
    """The same traffic on a small shard and on a large one."""
    for accounts in (SMALL, options.accounts):
        with started(options, f"--shards=1 --accounts={accounts}") as ledger:
            even = ledger.even()
            os.sync()
            ledger.bench(f"{accounts} zipf", ledger.zipf)
            ledger.bench(f"{accounts} even", even)
            show(str(accounts), peak_mb=max(peak_mb(it["pid"]) for it in ledger.members.values()))
            if accounts != SMALL:
                ledger.pages("pages")
                restart(ledger)


def history(options: argparse.Namespace) -> None:
    """The same payers' pages, early and late."""
    with started(options, f"--shards=1 --accounts={options.accounts}") as ledger:
        for case, spans in (("early", 1), ("late", 13)):
            seconds = spans * options.seconds
            ledger.kedge(f"bench --workload=peak --seed=1 --rate={RATE} --seconds={seconds}")
            ledger.pages(case)


def reads(options: argparse.Namespace) -> None:
    """Payments with no reads, with the usual ones, and with a flood of them at every member."""
    with started(options, f"--shards=2 --accounts={2 * options.accounts}") as ledger:
        for kind, flags in (("nonce", ledger.zipf), ("keyed", f"{ledger.zipf} --keyed")):
            ledger.bench(f"{kind} calm", flags)
            ledger.bench(f"{kind} reads", f"{flags} --reads=1,1,0.01")

        script = ledger.folder / "flood.lua"
        script.write_text(FLOOD % ledger.accounts)
        header = f"-HAuthorization: Bearer {ledger.kedge('token read').strip()}"
        wrk = ["wrk", "-t1", "-c256", "-d1h", f"-s{script}", header]
        with ExitStack() as stack:
            urls = [f"http://{ledger.addresses[name]}" for name in ledger.members]
            floods = [stack.enter_context(running([*wrk, url])) for url in urls]
            ledger.bench("nonce flood", ledger.zipf)
            for flood in floods:
                flood.send_signal(signal.SIGINT)
            reports = "".join(flood.communicate()[0] for flood in floods)
        per_s = sum(map(float, re.findall(r"Requests/sec:\s*(\S+)", reports)))
        refused = sum(map(int, re.findall(r"Non-2xx.*: (\d+)", reports)))
        show("flood", per_s=round(per_s), refused=refused)


def main() -> None:
    """Runs the measurement that is named."""
    cases = {"size": size, "reads": reads, "history": history}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--kedge", default="target/release/kedge")
    parser.add_argument("--accounts", type=int, default=16_000_000, help="on each shard")
    parser.add_argument("--seconds", type=int, default=20, help="of each kind of traffic")
    options = parser.parse_args()
    cases[options.case](options)


if __name__ == "__main__":
    main()
