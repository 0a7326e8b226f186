"""Five replicas of TigerBeetle, under its own benchmark, whose Zipf skew is 0.99.

Each run of the benchmark makes accounts of its own, and stops at a count rather than at a time. So
one run serves for both the warm-up and the timed load, and the figures come from its log of batches.
"""

import bisect
import contextlib
import datetime
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from processes import COPIES, disk_bytes, free_ports, output, server

# What a replica's file holds before any transfer, and what each adds in a run of a minute.
EMPTY_BYTES = 1_200_000_000
TRANSFER_BYTES = 2200
BATCH_TRANSFERS = 8189
BATCH_LINE = re.compile(rf"(\S+ \S+)Z .* batch \d+: {BATCH_TRANSFERS} tx in (\d+) ms")
# It is fastest while its tables are small, so its best stretch of this length is reported too.
BEST_SECONDS = 10


class Batch(NamedTuple):
    """`ended_s` counts from when the first batch was sent."""

    ended_s: float
    wait_ms: int


def add_arguments(add):
    add("--tigerbeetle", metavar="PATH", help="its binary")
    add("--tigerbeetle-clients", type=int, default=4, help="each has one batch under way")
    add("--tigerbeetle-cache", default="4GiB", help="each replica's cache of its grid")
    add("--spare-gb", type=int, default=10, help="of disk; its run is cut short to leave these")


def run(options, folder):
    binary, room = options.tigerbeetle, shutil.disk_usage(folder).free - (options.spare_gb << 30)
    most_batches = (room // COPIES - EMPTY_BYTES) // TRANSFER_BYTES // BATCH_TRANSFERS
    if most_batches * BATCH_TRANSFERS < options.accounts:
        raise RuntimeError("the disk has too little room for a run that means anything")
    addresses = "--addresses=" + ",".join(f"127.0.0.1:{port}" for port in free_ports())
    cache = f"--cache-grid={options.tigerbeetle_cache}"
    load = [
        f"--account-count={options.accounts}",
        "--account-distribution=zipfian",
        f"--transfer-count={most_batches * BATCH_TRANSFERS}",
        f"--transfer-batch-count={BATCH_TRANSFERS}",
        f"--clients={options.tigerbeetle_clients}",
        "--query-count=0",
        "--print-batch-timings",
    ]

    def make_file(replica):
        file, place = folder / str(replica), [f"--replica={replica}", f"--replica-count={COPIES}"]
        output(binary, "format", "--cluster=0", *place, file)
        return file

    with ThreadPoolExecutor(COPIES) as pool, contextlib.ExitStack() as stack:
        for file in pool.map(make_file, range(COPIES)):
            start = [binary, "start", addresses, cache, file]
            stack.enter_context(server(start, signal.SIGKILL, stderr=subprocess.DEVNULL))
        command = [binary, "benchmark", addresses, *load]
        batches = benchmark(command, options.warm_seconds + options.seconds)

    timed = [batch for batch in batches if batch.ended_s > options.warm_seconds]
    if not timed:
        raise RuntimeError("the disk had room for the warm-up only")
    seconds = timed[-1].ended_s - options.warm_seconds
    return {
        "per_s": len(timed) * BATCH_TRANSFERS / seconds,
        "best_per_s": best_rate([batch.ended_s for batch in batches]),
        "p99_ms": sorted(batch.wait_ms for batch in timed)[len(timed) * 99 // 100],
        "seconds": seconds,
        # Its benchmark stops at the first transfer that fails.
        "counts": True,
        "version": output(binary, "version").strip(),
        "settings": [cache, *load],
        "disk_bytes": disk_bytes(folder / "0"),
        "raw": batches,
    }


def benchmark(command, seconds):
    """The batches that are answered until `seconds` have passed, or the benchmark has ended."""
    batches, other_lines, began = [], [], None
    with server(command, signal.SIGKILL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as load:
        for line in load.stderr:
            if not (found := BATCH_LINE.match(line)):
                other_lines.append(line)
                continue
            ended, wait_ms = datetime.datetime.fromisoformat(found[1]), int(found[2])
            began = began or ended - datetime.timedelta(milliseconds=wait_ms)
            batches.append(Batch((ended - began).total_seconds(), wait_ms))
            if batches[-1].ended_s >= seconds:
                return batches
        if load.wait() != 0:
            raise RuntimeError(f"the benchmark failed:\n{''.join(other_lines)[-2000:]}")
    return batches


def best_rate(ends):
    """The most transfers a second in any stretch of BEST_SECONDS, the warm-up included."""
    length = min(BEST_SECONDS, ends[-1])
    most = max(bisect.bisect_right(ends, end + length) - index for index, end in enumerate(ends))
    return most * BATCH_TRANSFERS / length
