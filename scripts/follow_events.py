#!/usr/bin/env python3
"""Measures how closely one `kedge events --follow` keeps up with a ledger under `bulk`.

A payment is two events. The reader's lag is from when an event's payment was due, by the count of
events, so it includes the wait until the payment is final.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from keyed import SHAPE, running

PATIENCE_S = 30


def count_lines(pipe: int, counts: list[tuple[float, int]]) -> None:
    """Keeps adding the time, and how many lines have come."""
    while chunk := os.read(pipe, 1 << 20):
        counts.append((time.time(), counts[-1][1] + chunk.count(b"\n")))


def measure(options: argparse.Namespace, cluster: str) -> dict[str, object]:
    """One run."""
    follow = [options.kedge, "events", cluster, "--from=now", "--follow"]
    load = f"--keyed --workload=bulk --rate={options.rate} --seconds={options.seconds}"
    bench = [options.kedge, "bench", cluster, "--json", "--check", *load.split()]
    # This waits until the new ledger's own events are past.
    warm_up = ["--keyed", "--workload=bulk", "--rate=2000", "--seconds=1", "--check"]
    subprocess.check_output([options.kedge, "bench", cluster, *warm_up])
    counts = [(0.0, 0)]
    with subprocess.Popen(follow, stdout=subprocess.PIPE) as reader, ThreadPoolExecutor() as pool:
        assert reader.stdout
        pool.submit(count_lines, reader.stdout.fileno(), counts)
        try:
            report = json.loads(subprocess.check_output(bench))
            due, give_up = 2 * report["credited"], time.time() + PATIENCE_S
            while counts[-1][1] < due and time.time() < give_up:
                time.sleep(0.1)
        finally:
            reader.terminate()
    began, (ended, events) = report["run"]["start_unix_ms"] / 1000, counts[-1]
    lag_s = max(at - began - options.seconds * count / due for at, count in counts)
    return {
        "ok": report["check"]["ok"],
        "final_per_s": round(report["final_per_s"]),
        "final_ms_p99": report["final_ms"]["p99"],
        "events_due": due,
        "events_read": events,
        "events_per_s": round(events / (ended - began)),
        "longest_lag_s": round(lag_s, 2),
    }


def main() -> None:
    """Runs it on a new ledger."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kedge", default="target/release/kedge")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--rate", type=int, default=160_000, help="payments a second")
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory() as folder:
        dev = f"{options.kedge} dev --dir {folder}/ledger {SHAPE} --shards {options.shards}"
        with running(cores, f"{dev} --proof-segments 1", Path(folder, "dev.log"), "ready:"):
            line = measure(options, f"--cluster={folder}/ledger/cluster.toml")
    print(json.dumps({"rate": options.rate} | line, separators=(",", ":")))


if __name__ == "__main__":
    main()
