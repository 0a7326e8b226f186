#!/usr/bin/env python3
"""Times credits between shards while CPU is stolen from some of a ledger's processes.

    scripts/stolen.py --regions --shards 4 --seconds 40 calm leader:1:50 crowd+away

Each case gets a new ledger, is audited, and prints a line of JSON. The exit code is 1 if an audit
fails, or if the worst shard's p99 is over --limit-ms. A case is `calm`, or thefts joined by `+`:

    leader:1:P       shard 0's first leader loses P percent of its time
    followers:N:P    N of its followers do
    members:N:P      that leader and N - 1 followers do
    main-leader:1:P  the main shard's leader does
    main:N:P         N of its followers do, which are verifiers too
    verifiers:N:P    N of the --verifiers do
    teller:1:P       the teller does, and payments go by key, with reads
    crowd            every node draws a share as on a busy cloud, and again about every 10 s
    away             seats 0 and 1 of every committee stop for good

Time is stolen with SIGSTOP and SIGCONT, in bursts of random length, from the third second on.
Each paying shard needs about six cores. With --one-way only shard 0 pays, and the others' proofs
are nearly free.
"""

import argparse
import csv
import heapq
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

ACCOUNTS, BUCKETS = 40_000, 4096
# Payments of the first seconds are reported apart. The generator takes another second to begin.
WARM_UP_S, GENERATOR_START_S = 2, 1
# A region's loss has limits of its own, so `away` is judged from this long after it.
FAILOVER_S = 10
# Quantiles of a machine's stolen share, after those of the full-size run.
CROWD = [(0.0, 0.0), (0.5, 0.10), (0.88, 0.25), (0.97, 0.45), (1.0, 0.66)]
# The shares that stand for a draw from those, and for a process that never runs again.
DRAWN, STOPPED = -1.0, 1.0
PATIENCE_S = 120
BY_KEY = ["--keyed", "--reads", "1,1,0.01"]
COUNTERS = [
    "proofs_copied",
    "provers_silent",
    "provers_auditioned",
    "verifiers_added",
    "verifiers_replaced",
    "store_writes_hedged",
    "leads_passed_for_speed",
]


@dataclass(frozen=True)
class Node:
    """One process of the ledger. Its committee is a shard's number, `main` or `verifier`."""

    name: str
    committee: int | str
    pid: int


@dataclass(frozen=True)
class Ledger:
    """A ledger that is running."""

    kedge: Path
    folder: Path
    nodes: list[Node]

    def command(self, *words: object) -> list[str]:
        """A command of `kedge` for this ledger."""
        cluster = self.folder / "cluster.toml"
        return [str(it) for it in (self.kedge, *words, "--cluster", cluster, "--json")]

    def ask(self, *words: object) -> dict[str, Any]:
        """What that command prints, or nothing if it fails."""
        run = subprocess.run(self.command(*words), capture_output=True, text=True, check=False)
        return dict(json.loads(run.stdout or "{}"))

    def committees(self) -> dict[int | str, dict[str, Any]]:
        """The status of each."""
        status = self.ask("status")
        return {it["shard"]: it for it in status.get("shards", ())} | {
            "main": status.get("main", {})
        }

    def leaders(self) -> dict[int | str, str | None]:
        """The name of each committee's leader."""
        return {name: it.get("leader") for name, it in self.committees().items()}

    def counters(self) -> Counter[str]:
        """Summed over the nodes that answer."""
        members = [it for each in self.committees().values() for it in each.get("members", ())]
        return sum((Counter(it["status"]["counters"]) for it in members if it["status"]), Counter())


class Thief(threading.Thread):
    """Stops and continues processes, so that each loses its share of the time."""

    def __init__(
        self, shares: dict[int, float], burst_s: float, seed: int, spell_s: float = math.inf
    ) -> None:
        super().__init__(daemon=True)
        self.is_over = threading.Event()
        self.plans = {
            pid: in_spells(switches(f"{seed}/{index}", share, burst_s), f"{seed}/{index}", spell_s)
            for index, (pid, share) in enumerate(shares.items())
        }

    def run(self) -> None:
        """Goes on until `is_over` is set, and leaves every process running."""
        began = time.monotonic() + WARM_UP_S + GENERATOR_START_S
        due = sorted((next(plan), pid) for pid, plan in self.plans.items())
        stopped: set[int] = set()
        try:
            while due and not self.is_over.wait(min(began + due[0][0] - time.monotonic(), 3600)):
                pid = due[0][1]
                os.kill(pid, signal.SIGCONT if pid in stopped else signal.SIGSTOP)
                stopped ^= {pid}
                heapq.heapreplace(due, (next(self.plans[pid]), pid))
        finally:
            for pid in stopped:
                os.kill(pid, signal.SIGCONT)


def switches(seed: str, share: float, burst_s: float) -> Iterator[float]:
    """The times at which one process is stopped and continued, in turn."""
    if share == STOPPED:
        yield from (0.0, math.inf)
    bursts, draws = random.Random(seed), random.Random(f"{seed}/share")
    now, is_drawn = 0.0, share == DRAWN
    redraw_at = 0.0 if is_drawn else math.inf
    while True:
        if now >= redraw_at:
            share, redraw_at = crowd_share(draws.random()), now + draws.uniform(5, 15)
        stop = now + bursts.expovariate(max(share, 1e-6) / (1 - share) / burst_s)
        if stop > redraw_at:
            now = redraw_at
        else:
            now = stop + bursts.expovariate(1 / burst_s)
            yield from (stop, now)


def in_spells(times: Iterator[float], seed: str, spell_s: float) -> Iterator[float]:
    """Breaks those times into spells of this mean length, with twice as much calm after each."""
    dice, calm_s = random.Random(f"{seed}/spells"), 0.0
    end = spell_s * dice.expovariate(1)
    for stop, resume in zip(times, times, strict=False):
        if stop > end:
            calm_s += 2 * spell_s * dice.expovariate(1)
            end = stop + spell_s * dice.expovariate(1)
        yield from (stop + calm_s, resume + calm_s)


def crowd_share(quantile: float) -> float:
    """The stolen share at this quantile of machines."""
    (low, least), (high, most) = next(it for it in pairwise(CROWD) if quantile <= it[1][0])
    return least + (most - least) * (quantile - low) / (high - low)


def victims(ledger: Ledger, case: str) -> dict[int, float]:
    """The share that each process loses."""
    leaders = ledger.leaders()
    shares: dict[int, float] = {}

    def of(committee: int | str, *, leads: bool) -> list[int]:
        members = [it for it in ledger.nodes if it.committee == committee]
        return [it.pid for it in members if (it.name == leaders.get(committee)) == leads]

    groups = {
        "leader": of(0, leads=True),
        "followers": of(0, leads=False),
        "members": of(0, leads=True) + of(0, leads=False),
        "main-leader": of("main", leads=True),
        "main": of("main", leads=False),
        "verifiers": of("verifier", leads=False),
    }
    if "teller" in case:
        groups["teller"] = [json.loads((ledger.folder / "teller.json").read_text())["pid"]]
    for theft in case.split("+"):
        match theft.split(":"):
            case ["calm"]:
                pass
            case ["crowd"]:
                shares |= {it.pid: DRAWN for it in ledger.nodes}
            case ["away"]:
                members = [it for it in ledger.nodes if it.committee != "verifier"]
                shares |= {it.pid: STOPPED for it in members if it.name[-1] in "01"}
            case [group, count, percent] if group in groups and 0 < int(percent) < 100:
                shares |= dict.fromkeys(groups[group][: int(count)], int(percent) / 100)
            case _:
                sys.exit(f"{theft} is no theft; --help lists them")
    return shares


def spawn(stack: ExitStack, words: list[object], output: Path) -> subprocess.Popen[bytes]:
    """Starts a process that ends with `stack`."""
    log = stack.enter_context(output.open("w"))
    child = stack.enter_context(subprocess.Popen(list(map(str, words)), stdout=log, stderr=log))
    stack.callback(child.terminate)
    return child


def wait_for(holds: Callable[[], object], what: str) -> None:
    """Ends the program if that takes too long."""
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"waited in vain for {what}")
        time.sleep(0.05)


def start(stack: ExitStack, options: argparse.Namespace, scratch: Path, *, keyed: bool) -> Ledger:
    """A new ledger in which every committee has a leader."""
    folder, output = scratch / "ledger", scratch / "dev.log"
    words = [options.kedge, "dev", "--dir", folder, "--shards", options.shards]
    words += ["--accounts", ACCOUNTS, "--balance", 10**9, "--verifiers", options.verifiers]
    words += ["--proof-segments", options.segments, "--custodial" if keyed else "--no-teller"]
    words += ["--regions"] * options.regions + [f"--set={it}" for it in options.set]
    dev = spawn(stack, words, output)
    wait_for(lambda: dev.poll() is not None or "\nready" in "\n" + output.read_text(), "kedge dev")
    if dev.poll() is not None:
        sys.exit(output.read_text())
    listed = json.loads((folder / "nodes.json").read_text())
    ledger = Ledger(
        options.kedge, folder, [Node(it["name"], it["shard"], it["pid"]) for it in listed]
    )
    wait_for(lambda: all(ledger.leaders().values()), "every leader")
    for shard in range(1, options.shards) if options.one_way else ():
        subprocess.run(
            ledger.command("proof-cost", 10, "--shard", shard), check=True, capture_output=True
        )
    time.sleep(options.rest)
    return ledger


def write_trace(options: argparse.Namespace, path: Path) -> None:
    """Poisson arrivals, each of which crosses shards."""
    dice, shards = random.Random(options.seed), options.shards
    accounts = defaultdict(list)
    for account in range(1, ACCOUNTS + 1):
        accounts[account % BUCKETS % shards].append(account)
    sources, now = 1 if options.one_way else shards, 0.0
    with path.open("w") as trace:
        trace.write("at_us,from,to,amount\n")
        while (now := now + dice.expovariate(options.rate * sources)) < WARM_UP_S + options.seconds:
            source = dice.randrange(sources)
            destination = (source + dice.randrange(1, shards)) % shards
            payer, payee = dice.choice(accounts[source]), dice.choice(accounts[destination])
            trace.write(f"{int(now * 1e6)},{payer},{payee},1\n")


def percentile(waits_ms: list[float], share: float) -> int | None:
    """There is none if so many payments were never credited."""
    wait = sorted(waits_ms)[min(int(len(waits_ms) * share), len(waits_ms) - 1)]
    return round(wait) if wait < math.inf else None


def credit_wait_ms(row: dict[str, str]) -> float:
    """How long after it was due the payment in this row of outcomes was credited."""
    return (int(row["credited_us"]) - int(row["at_us"])) / 1000 if row["credited_us"] else math.inf


def summarize(outcomes: Path, shards: int, from_s: float) -> dict[str, int | None]:
    """Credit waits, from when each payment was due."""
    everything, first, by_shard = [], [], defaultdict(list)
    with outcomes.open() as file:
        for row in csv.DictReader(file):
            due_us, wait = int(row["at_us"]), credit_wait_ms(row)
            everything.append(wait)
            if due_us < 1e6:
                first.append(wait)
            elif due_us >= from_s * 1e6:
                by_shard[int(row["from"]) % BUCKETS % shards].append(wait)
    judged = [wait for shard in by_shard.values() for wait in shard]
    p99s = [percentile(shard, 0.99) for shard in by_shard.values()]
    return {
        "worst_shard_p99": max(p99s, key=lambda it: math.inf if it is None else it),
        "p50": percentile(judged, 0.5),
        "p99": percentile(judged, 0.99),
        "max": percentile(everything, 1),
        "first_p99": percentile(first, 0.99),
    }


def machine_ticks() -> tuple[int, int]:
    """What the machine's own host has stolen, and all of its time."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def measure(options: argparse.Namespace, case: str, scratch: Path) -> dict[str, Any]:
    """Plays one case on a ledger of its own."""
    trace, outcomes = scratch / "trace.csv", scratch / "outcomes.csv"
    write_trace(options, trace)
    keyed = options.keyed or "teller" in case
    with ExitStack() as stack:
        ledger = start(stack, options, scratch, keyed=keyed)
        leaders, counted, ticks = ledger.leaders(), ledger.counters(), machine_ticks()
        burst_s, spell_s = options.burst_ms / 1000, options.spell_ms / 1000
        thief = Thief(victims(ledger, case), burst_s, options.seed, spell_s)
        thief.start()
        try:
            by_key = BY_KEY * keyed
            report = ledger.ask("bench", "--trace", trace, "--outcomes", outcomes, *by_key)
        finally:
            thief.is_over.set()
            thief.join()
        stolen, total = (
            after - before for before, after in zip(ticks, machine_ticks(), strict=True)
        )
        counted = ledger.counters() - counted
        moved = sum(leaders[it] != name for it, name in ledger.leaders().items())
        is_sound = ledger.ask("audit").get("ok", False)
    result = {"case": case, "burst_ms": options.burst_ms, "seed": options.seed}
    result |= summarize(outcomes, options.shards, WARM_UP_S + FAILOVER_S * ("away" in case))
    return result | {
        "blocks_per_s": round(report.get("blocks_per_shard_per_s") or 0, 2),
        # With --one-way this is a mean over the dear shard and the free ones.
        "proof_cpu_ms": round(report.get("proof_cpu_ms_per_block") or 0),
        **{name: counted[name] for name in COUNTERS},
        "leads_moved": moved,
        "host_stole_percent": round(100 * stolen / total),
        "audit_ok": is_sound,
    }


def add_ledger_options(parser: argparse.ArgumentParser) -> None:
    """Adds those for the ledger and its load."""
    add = parser.add_argument
    add("--kedge", type=Path, default=Path("target/release/kedge"))
    add("--shards", type=int, default=4, choices=range(2, 65), metavar="2..64")
    add("--segments", type=int, default=4, help="1 proves every block whole")
    add("--set", action="append", default=[], help="a setting, as in proof.streamed=false")
    add("--rate", type=float, default=1000, help="payments a second from each shard")
    add("--seconds", type=int, default=40)
    add("--seed", type=int, default=1)
    add("--rest", type=float, default=1, help="idle seconds before the load")
    add("--keep", type=Path, help="a folder for each case's logs and outcomes")


def parse() -> argparse.Namespace:
    """The command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("cases", nargs="+")
    add_ledger_options(parser)
    add("--verifiers", type=int, default=0)
    add("--burst-ms", type=float, default=30, help="the mean length of a theft")
    add("--spell-ms", type=float, default=math.inf, help="steal only in spells of this mean length")
    add("--limit-ms", type=int, default=1500)
    add("--regions", action="store_true")
    add("--one-way", action="store_true")
    add("--keyed", action="store_true", help="pay by key, with reads")
    options = parser.parse_args()
    if any("away" in it for it in options.cases) and options.seconds <= FAILOVER_S:
        parser.error(f"`away` needs more than {FAILOVER_S} --seconds")
    return options


def main() -> None:
    """Plays each case in turn."""
    options, has_failed = parse(), False
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for case in options.cases:
        with tempfile.TemporaryDirectory(prefix="kedge-stolen-") as name:
            scratch = Path(name)
            result = measure(options, case, scratch)
            if options.keep:
                kept = options.keep / case.replace(":", "-")
                shutil.copytree(scratch / "ledger" / "logs", kept, dirs_exist_ok=True)
                shutil.copy(scratch / "outcomes.csv", kept)
        print(json.dumps(result), flush=True)
        worst = result["worst_shard_p99"]
        has_failed |= not result["audit_ok"] or worst is None or worst > options.limit_ms
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
