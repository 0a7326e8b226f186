#!/usr/bin/env python3
"""Watches a run of `kedge bench`, and then prints the CPU time that a payment took, in microseconds.

    scripts/cpu.py KEDGE CLUSTER_FILE PID_OF_THE_BENCH FILE_OF_ITS_REPORT

`nodes` is all that the nodes' processes used, in the kernel too, less what `proofs` burned. It is
taken over a stretch of steady load, which leaves out making the ledger and checking it, and is divided
by the payments offered meanwhile. So it means nothing if the ledger fell behind. It needs Linux.

On a ledger of `kedge dev` it also splits `nodes` by role and thread, and counts page faults. What no
other thread accounts for is put down to the provers' work outside the burn. `peak_mb` and
`budget_mb` are those of the member that came nearest to its memory budget.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import threads

EVERY_S = 2
# A proof is counted when it ends, so the stretch must begin with as many under way as it ends with.
SETTLE_S = 3


def sample(kedge, cluster, pid):
    """The time, the microseconds used so far, and memory. None if a process did not answer."""
    command = [kedge, "status", "--cluster", cluster, "--json"]
    printed = subprocess.run(command, capture_output=True, check=False).stdout
    try:
        ledger = json.loads(printed)
        ticks = Path("/proc", pid, "stat").read_text().rpartition(")")[2].split()[11:13]
        counters = [node["status"]["counters"] for node in nodes_in(ledger)]
        folder, leaders = Path(cluster).parent, {shard["leader"] for shard in ledger["shards"]}
        split = threads.used(folder, leaders) if (folder / "nodes.json").exists() else {}
        peaks = threads.peak_bytes(folder) if split else {}
    except (OSError, TypeError, ValueError):
        return None
    proofs = sum(each["proof_cpu_us"] for each in counters)
    nodes = sum(each["process_cpu_us"] for each in counters) - proofs
    if split:
        split["followers.prove"] = nodes - sum(us for name, us in split.items() if "." in name)
    budgets = {
        node["name"]: node["status"]["counters"].get("process_budget_bytes")
        for node in nodes_in(ledger)
    }
    used = split | {
        "nodes": nodes,
        "generator": sum(map(int, ticks)) * 1e6 / os.sysconf("SC_CLK_TCK"),
        "proofs": proofs,
    }
    memory = {name: (peak, budgets[name]) for name, peak in peaks.items() if budgets[name]}
    return time.time(), used, memory


def nodes_in(value):
    """Every node in what `kedge status` printed, whatever its role."""
    if isinstance(value, dict) and "status" in value:
        yield value
    elif isinstance(value, dict | list):
        for inner in value.values() if isinstance(value, dict) else value:
            yield from nodes_in(inner)


def per_payment(samples, report):
    """None if the run was too short."""
    began, seconds = report["run"]["start_unix_ms"] / 1000, report["run"]["recipe"]["seconds"]
    steady = [each for each in samples if each and SETTLE_S <= each[0] - began <= seconds]
    if len(steady) < 2:
        return None
    (first_s, first, _), (last_s, last, memory) = steady[0], steady[-1]
    payments = report["offered"] / seconds * (last_s - first_s)
    costs = {name: round((last[name] - first.get(name, 0)) / payments, 2) for name in last}
    if memory:
        pairs = [(memory[name][0], max(each[2][name][1] for each in steady)) for name in memory]
        peak, budget = max(pairs, key=lambda pair: pair[0] / pair[1])
        costs |= {"peak_mb": peak // 10**6, "budget_mb": budget // 10**6}
    return costs | {"over_s": round(last_s - first_s, 1)}


def main():
    kedge, cluster, pid, report = sys.argv[1:]
    samples = []
    while Path("/proc", pid).exists():
        samples.append(sample(kedge, cluster, pid))
        time.sleep(EVERY_S)
    print(json.dumps(per_payment(samples, json.loads(Path(report).read_text()))))


if __name__ == "__main__":
    main()
