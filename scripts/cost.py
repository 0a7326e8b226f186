#!/usr/bin/env python3
"""Measures what one keyed payment costs with its reads: CPU time, wake-ups, packets and bytes.

    scripts/cost.py --shards 4 --tellers 2 --run '--rate 18800 --reads 1,1,0.01'

It starts a ledger and tellers, runs `kedge bench --keyed --check` once for each --run, and prints a
line of JSON for each. Costs are sampled over the steady middle of the run, and provers' threads are
counted apart. To compare two builds, change --kedge and keep --generator. It needs Linux, `taskset`
and `ss`.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import threads
from keyed import running

# How long the generator is given to get ready, and then the load to become steady.
LEAD_S, SETTLE_S = 5.0, 2.5
# The last sample is taken this long before the load ends.
MARGIN_S = 0.5

# Each measure's total, by a label and by the thread or socket that it was read from.
Sample = defaultdict[str, Counter[tuple[str, str]]]


@dataclass(frozen=True)
class Ledger:
    """A ledger that is running, with its tellers' files and each process's role."""

    folder: Path
    tellers: list[Path]
    roles: dict[int, str]


def sample(roles: dict[int, str]) -> Sample:
    """What these processes have used so far, and the machine."""
    totals: Sample = defaultdict(Counter)
    for pid, role in roles.items():
        for thread in threads.of_process(pid):
            if thread.name == "prove":
                totals["cpu_us"]["provers", str(thread.id)] = thread.cpu_us
            else:
                totals["cpu_us"][role, str(thread.id)] = thread.cpu_us
                totals["thread_us"][f"{role}/{thread.name}", str(thread.id)] = thread.cpu_us
                totals["wakes"][role, str(thread.id)] = thread.wakes
    sockets = subprocess.check_output(["ss", "-tinpHO"], text=True)
    pattern = r"^\S+ +\d+ +\d+ +(\S+) +(\S+) .*?pid=(\d+).*?bytes_sent:(\d+).*?data_segs_out:(\d+)"
    found = re.findall(pattern, sockets, re.MULTILINE)
    owners = {(near, far): roles.get(int(pid)) for near, far, pid, _, _ in found}
    for near, far, _, size, packets in found:
        if (sender := owners[near, far]) and (receiver := owners.get((far, near))):
            key = (f"{sender}>{receiver}", near + far)
            totals["bytes"][key], totals["packets"][key] = int(size), int(packets)
    return totals


def per_payment(first: Sample, last: Sample, payments: float) -> dict[str, dict[str, float]]:
    """Each measure by its labels, the largest first."""
    costs = {}
    for measure, totals in last.items():
        sums: Counter[str] = Counter()
        for (label, _), used in (totals - first[measure]).items():
            sums[label] += used
        shares = ((label, round(used / payments, 2)) for label, used in sums.most_common())
        costs[measure] = {label: share for label, share in shares if share}
    return costs


def machine_ticks() -> tuple[int, int]:
    """The time that the machine's host has stolen, and all time."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def start(stack: ExitStack, options: argparse.Namespace, folder: Path) -> Ledger:
    """Starts the nodes and the tellers."""
    home, accounts = folder / "ledger", options.accounts * options.shards
    dev = f"{options.kedge} dev --dir {home} --custodial --balance 1000000000"
    dev += f" --shards {options.shards} --accounts {accounts} {options.dev}"
    stack.enter_context(running(options.other_cpus, dev, folder / "dev.log", "ready:"))
    nodes = json.loads((home / "nodes.json").read_text())
    roles = {it["pid"]: "member" if isinstance(it["shard"], int) else "main" for it in nodes}
    token, files = json.loads((home / "teller.json").read_text())["token"], []
    for number in range(options.tellers):
        command = f"{options.kedge} teller --config {home}/teller --listen 127.0.0.1:0"
        command += f" --threads {options.threads}"
        log = folder / f"teller-{number}.log"
        teller = stack.enter_context(running(options.teller_cpus, command, log, "http:"))
        roles[teller.pid] = "teller"
        url = next(word for word in log.read_text().split() if word.startswith("http:"))
        files.append(log.with_suffix(".json"))
        files[-1].write_text(json.dumps({"url": url, "token": token}))
    return Ledger(home, files, roles)


def measure(options: argparse.Namespace, ledger: Ledger, number: int) -> dict[str, object]:
    """Makes one of the runs."""
    flags, began = options.run[number], time.time() + LEAD_S
    bench = f"{options.generator or options.kedge} bench --cluster {ledger.folder}/cluster.toml"
    bench += f" --keyed --check --json --seconds {options.seconds} --seed {number + 1} {flags}"
    bench += "" if "--workload" in flags else " --workload scatter"
    bench += "".join(f" --teller {it}" for it in ledger.tellers) + f" --start-at {began:.3f}"
    words, span = ["taskset", "-c", options.other_cpus, *bench.split()], options.seconds - SETTLE_S
    with ExitStack() as stack:
        run = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE))
        roles = ledger.roles | {run.pid: "bench"}
        time.sleep(max(0, began + SETTLE_S - time.time()))
        first_at, first_ticks, first = time.time(), machine_ticks(), sample(roles)
        if options.perf:
            perf = f"perf record -q -e cpu-clock -F 999 --per-thread -p {','.join(map(str, roles))}"
            perf += f" -o {options.perf}{number} sleep {span - MARGIN_S}"
            stack.enter_context(subprocess.Popen(perf.split()))
            Path(f"{options.perf}{number}.roles").write_text(json.dumps(roles))
        time.sleep(max(0, began + options.seconds - MARGIN_S - time.time()))
        last_at, last_ticks, last = time.time(), machine_ticks(), sample(roles)
        report = json.loads(run.communicate()[0])
    steps = report["timeline"][int(SETTLE_S) : options.seconds]
    rate = sum(it["credited_per_s"] for it in steps) / len(steps)
    offered = report["offered"] / options.seconds
    # Credits come a block at a time, so the offered rate is the better one while they keep up.
    payments = (offered if rate > 0.9 * offered else max(rate, 1)) * (last_at - first_at)
    stolen, ticks = (after - before for before, after in zip(first_ticks, last_ticks, strict=True))
    line: dict[str, object] = {"shards": options.shards, "tellers": options.tellers, "run": flags}
    line |= {"credited_per_s": round(rate), **outcome(report), **per_payment(first, last, payments)}
    return line | {"load": round(os.getloadavg()[0], 1), "stolen": round(stolen / ticks, 3)}


def outcome(report: dict[str, Any]) -> dict[str, object]:
    """The counts and waits in a report of `kedge bench`."""
    waits = {it: report.get(f"{it}_ms") for it in ("credit", "balance", "status")}
    return {it: report[it] for it in ("offered", "credited", "refusals")} | {
        **{it: report.get(it) for it in ("wrong_reads", "resent", "diverted")},
        "ok": report.get("check", {}).get("ok"),
        "p50_p99_ms": {name: [it["p50"], it["p99"]] for name, it in waits.items() if it},
        "worst_shard_p99_ms": {name: it.get("worst_shard_p99") for name, it in waits.items() if it},
        "generator": report["generator"],
    }


def main() -> None:
    """Makes all the runs on one ledger."""
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add, cpus = parser.add_argument, ",".join(map(str, os.sched_getaffinity(0)))
    add("--kedge", default=os.environ.get("KEDGE", "target/release/kedge"), help="or set KEDGE")
    add("--generator", help="another build, for `kedge bench` alone")
    add("--shards", type=int, default=1)
    add("--tellers", type=int, default=1)
    add("--threads", type=int, default=2, help="of each teller")
    add("--accounts", type=int, default=200_000, help="on each shard")
    add("--seconds", type=int, default=8, help="of each run, at least 4")
    add("--dev", default="--proof-ms 1", help="more flags for `kedge dev`")
    add("--teller-cpus", default=cpus, help="where tellers run, as for taskset")
    add("--other-cpus", default=cpus, help="where nodes and the generator run")
    add("--perf", metavar="PATH", help="write each run's profile to this, with its number added")
    add("--run", action="append", required=True, help="flags for `kedge bench`")
    options = parser.parse_args()
    if options.seconds <= SETTLE_S + MARGIN_S:
        parser.error("--seconds must be at least 4")
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        ledger = start(stack, options, Path(folder))
        for number in range(len(options.run)):
            print(json.dumps(measure(options, ledger, number)), flush=True)


if __name__ == "__main__":
    main()
