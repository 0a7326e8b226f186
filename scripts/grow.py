#!/usr/bin/env python3
"""Doubles a local ledger under a steady load, and shows what its clients waited.

    scripts/grow.py [--shards 2] [--accounts 1000000] [--rate 2000] [--proof-ms 1000]

A payment counts as *moving* if its payer's or its payee's bucket moves at any time in the run. The
others are compared between the time before `kedge dev-grow` and the time that buckets were moving.
"""

import argparse
import csv
import json
import os
import subprocess
import tempfile
import time

KEDGE = os.environ.get("KEDGE", "target/release/kedge")
WARM_UP_S, BEFORE_S, LENGTH_S = 5, 30, 75


def run(folder, shards, accounts, rate, proof_ms):
    """Gives the outcomes, and when buckets began and ceased to move, in seconds from the start."""
    cluster = ["--cluster", f"{folder}/cluster.toml"]
    dev = [KEDGE, "dev", "--dir", folder, "--shards", str(shards), "--accounts", str(accounts)]
    dev += ["--proof-ms", str(proof_ms)]
    with subprocess.Popen(dev, stdout=subprocess.PIPE, text=True) as ledger:
        try:
            next(line for line in ledger.stdout if line.startswith("ready"))
            with open(f"{folder}/before.csv", "w") as before:
                subprocess.run([KEDGE, "export", *cluster], stdout=before, check=True)
            start = time.time() + 5
            load = ["--workload", "peak", "--rate", str(rate), "--seconds", str(LENGTH_S)]
            load += ["--start-at", str(start), "--outcomes", f"{folder}/outcomes.csv"]
            bench = subprocess.Popen([KEDGE, "bench", *cluster, *load, "--json"], stdout=subprocess.PIPE)

            time.sleep(start + BEFORE_S - time.time())
            grow = [KEDGE, "dev-grow", "--dir", folder, "--shards", str(2 * shards)]
            with subprocess.Popen(grow, stderr=subprocess.PIPE, text=True) as growing:
                next(line for line in growing.stderr if "from shard" in line)
                began = time.time() - start
                growing.stderr.read()
            assert growing.returncode == 0, "the ledger did not grow"
            ceased = time.time() - start

            report = json.loads(bench.communicate()[0])
            print({name: report[name] for name in ["offered", "credited", "declined", "refused", "unknown"]})
            files = ["--before", f"{folder}/before.csv", f"{folder}/outcomes.csv"]
            subprocess.run([KEDGE, "reconcile", *cluster, *files], check=True)
            with open(f"{folder}/outcomes.csv") as outcomes:
                return list(csv.DictReader(outcomes)), began, ceased
        finally:
            ledger.terminate()


def show(name, rows, column):
    waits = sorted((int(row[column]) - int(row["at_us"])) / 1000 for row in rows if row[column])
    p50, p99 = (waits[len(waits) * percent // 100] for percent in (50, 99))
    print(f"{name:<44} {len(waits):>7}  p50 {p50:7.1f}  p99 {p99:7.1f}  max {waits[-1]:7.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in [("--shards", 2), ("--accounts", 1_000_000), ("--rate", 2000), ("--proof-ms", 1000)]:
        parser.add_argument(flag, type=int, default=default)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        rows, began, ceased = run(folder, args.shards, args.accounts, args.rate, args.proof_ms)

    def home(row, end):
        return int(row[end]) % 4096 % (2 * args.shards)

    print(f"buckets moved from {began:.1f} s to {ceased:.1f} s")
    for name, first, last in [("before", WARM_UP_S, BEFORE_S), ("during", began, ceased), ("after", ceased, LENGTH_S)]:
        due = [row for row in rows if first <= int(row["at_us"]) / 1e6 < last]
        staying = [row for row in due if max(home(row, "from"), home(row, "to")) < args.shards]
        moving = [row for row in due if max(home(row, "from"), home(row, "to")) >= args.shards]
        if due:
            show(f"{name}: not moving, acknowledged", staying, "acked_us")
            crossing = [row for row in staying if home(row, "from") != home(row, "to")]
            show(f"{name}: not moving, credited across shards", crossing, "credited_us")
            show(f"{name}: moving, acknowledged", moving, "acked_us")
            show(f"{name}: moving, credited", moving, "credited_us")


if __name__ == "__main__":
    main()
