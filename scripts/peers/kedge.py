"""One shard of Kedge and its main shard, under an open loop at a fixed rate."""

import json
import re
import signal
import subprocess
from pathlib import Path

from processes import disk_bytes, output, server

FINAL_P99_MS = 2000
SETTINGS = [
    # The default would write the whole state to disk every second.
    "disk.checkpoint_log_bytes=268435456",
    # Ten nodes share the cores, and five of them hash each block at the same moment.
    "runtime.signature_threads=3",
    # A proof goes to its two verifiers side by side.
    "runtime.workers=2",
    # Each proof has a processor to itself.
    "runtime.prover_processors=3",
]


def add_arguments(add):
    add("--kedge", default="target/release/kedge", help="its binary")
    add("--kedge-set", action="append", default=[], metavar="KEY=VALUE", help="a node's setting")
    add("--signed-rate", type=int, default=39_000, help="transfers a second, signed one by one")
    add("--bulk-rate", type=int, default=400_000, help="transfers a second, signed in batches")


def run_signed(options, folder):
    return run(options, folder, "peak", options.signed_rate, [])


def run_bulk(options, folder):
    return run(options, folder, "bulk", options.bulk_rate, ["--custodial", "--no-teller"])


def run(options, folder, workload, rate, flags):
    # As in the peers' runs, even the busiest payer never runs out of money.
    shape = ["--shards", 1, "--accounts", options.accounts, "--balance", 10**9, *flags]
    settings = [f"--set={setting}" for setting in SETTINGS + options.kedge_set]
    command = [options.kedge, "dev", "--dir", folder, *shape, "--proof-segments", 1, *settings]
    how = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with server(command, signal.SIGTERM, **how) as dev:
        if not any(line.startswith("ready") for line in dev.stdout):
            raise RuntimeError("the ledger did not start")
        cluster = ["--cluster", folder / "cluster.toml"]
        bench = [options.kedge, "bench", *cluster, "--workload", workload, "--rate", rate, "--json"]
        if options.warm_seconds:
            output(*bench, "--seconds", options.warm_seconds)
        report = json.loads(output(*bench, "--seconds", options.seconds, "--check"))
        peak_bytes = max(map(most_memory, folder.glob("pids/shard-*")))
    p99_ms = report["final_ms"]["p99"]
    is_complete = report["credited"] == report["offered"] and report["check"]["ok"]
    return {
        "per_s": report["final_per_s"],
        "p99_ms": p99_ms,
        "seconds": options.seconds,
        "counts": is_complete and p99_ms <= FINAL_P99_MS,
        "settings": SETTINGS + options.kedge_set,
        "memory_bytes": peak_bytes,
        "disk_bytes": disk_bytes(folder / "data/shard-0-0"),
        "raw": report,
    }


def most_memory(pid_file):
    status = Path("/proc", pid_file.read_text().split()[0], "status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024
