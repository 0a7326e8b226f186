"""Five replicas of TigerBeetle, under its own benchmark, whose Zipf skew is 0.99."""

import contextlib
import re
import shutil
import signal
import subprocess

from processes import COPIES, disk_bytes, free_ports, output, server

# What a replica's file holds before any transfer, and what each adds in a run of a minute.
EMPTY_BYTES = 1_200_000_000
TRANSFER_BYTES = 2200


def add_arguments(add):
    add("--tigerbeetle", metavar="PATH", help="its binary")
    add("--tigerbeetle-transfers", type=int, default=12_000_000, help="it stops at a count")
    add("--tigerbeetle-clients", type=int, default=4, help="each has one batch under way")
    add("--tigerbeetle-cache", default="4GiB", help="each replica's cache of its grid")
    add("--spare-gb", type=int, default=10, help="of disk; its run is cut short to leave these")


def run(options, folder):
    binary, room = options.tigerbeetle, shutil.disk_usage(folder).free - (options.spare_gb << 30)
    transfers = min(options.tigerbeetle_transfers, (room // COPIES - EMPTY_BYTES) // TRANSFER_BYTES)
    if transfers < options.accounts:
        raise RuntimeError("the disk has too little room for a run that means anything")
    addresses = "--addresses=" + ",".join(f"127.0.0.1:{port}" for port in free_ports())
    cache = f"--cache-grid={options.tigerbeetle_cache}"
    load = [
        f"--account-count={options.accounts}",
        "--account-distribution=zipfian",
        f"--transfer-count={transfers}",
        f"--clients={options.tigerbeetle_clients}",
        "--query-count=0",
    ]
    with contextlib.ExitStack() as stack:
        for replica in range(COPIES):
            file, place = folder / str(replica), [f"--replica={replica}", f"--replica-count={COPIES}"]
            output(binary, "format", "--cluster=0", *place, file)
            start = [binary, "start", addresses, cache, file]
            stack.enter_context(server(start, signal.SIGKILL, stderr=subprocess.DEVNULL))
        printed = output(binary, "benchmark", addresses, *load)

    def figure(pattern):
        return float(re.search(pattern, printed)[1])

    return {
        "per_s": figure(r"load accepted = (\d+)"),
        "p99_ms": figure(r"batch latency p99\s* = (\d+)"),
        "seconds": figure(r"batches in ([\d.]+) s"),
        # Its benchmark stops at the first transfer that fails.
        "counts": True,
        "version": output(binary, "version").strip(),
        "settings": [cache, *load],
        "disk_bytes": disk_bytes(folder / "0"),
        "raw": printed,
    }
