#!/usr/bin/env python3
"""Runs Kedge and its peers in turn, on the same cores, each with five copies of fresh data.

    scripts/peers/run.py --tigerbeetle PATH --results journal/runs/results/peers.jsonl

Each run prints one line, and adds its whole record to the results. journal/runs/peers.md says what is
compared, and why with these settings. It needs Linux, and PostgreSQL's server programs.
"""

import argparse
import datetime
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import kedge
import postgres
import tigerbeetle

RUNS = {
    "postgres": postgres.run,
    "signed": kedge.run_signed,
    "tigerbeetle": tigerbeetle.run,
    "bulk": kedge.run_bulk,
}


def parse():
    parser = argparse.ArgumentParser(
        description=__doc__.splitlines()[0], formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--runs", nargs="+", choices=RUNS, default=list(RUNS), help="what a round consists of")
    add("--rounds", type=int, default=3, help="how often to run them all")
    add("--cores", type=int, default=12, help="for servers and load together")
    add("--accounts", type=int, default=625_000, help="drawn by Zipf's law, at 0.99")
    add("--seconds", type=int, default=60, help="of load in each run")
    add("--warm-seconds", type=int, default=10, help="of the same load first, which are not timed")
    add("--results", type=Path, help="a file of JSON lines, which is added to")
    for module in (kedge, postgres, tigerbeetle):
        module.add_arguments(add)
    options = parser.parse_args()
    if "tigerbeetle" in options.runs and not options.tigerbeetle:
        parser.error("give the path of TigerBeetle's binary, or leave it out of --runs")
    return options


def main():
    options = parse()
    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    os.sched_setaffinity(0, cores)
    describe = ["git", "describe", "--always", "--dirty"]
    commit = subprocess.run(describe, capture_output=True, text=True, check=False).stdout.strip()
    for name in options.runs * options.rounds:
        began = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds")
        folder = Path(tempfile.mkdtemp(prefix="peers-"))
        try:
            record = RUNS[name](options, folder)
        finally:
            shutil.rmtree(folder)
            # The next run must not pay for this one's writes.
            os.sync()
        print(summary(name, record), flush=True)
        if options.results:
            about = {"run": name, "began": began, "commit": commit, "cores": len(cores)}
            about |= {"accounts": options.accounts, "warm_seconds": options.warm_seconds}
            with options.results.open("a") as results:
                print(json.dumps(about | record), file=results)


def summary(name, record):
    line = f"{name:12}{record['per_s']:9,.0f} a second for {record['seconds']:.0f} s"
    line += f", p99 {record['p99_ms']} ms"
    if "best_per_s" in record:
        line += f", {record['best_per_s']:,.0f} in its best {tigerbeetle.BEST_SECONDS} s"
    return line if record["counts"] else f"{line}, DOES NOT COUNT"


if __name__ == "__main__":
    main()
