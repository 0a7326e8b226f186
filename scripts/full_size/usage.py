"""What Linux counts for a process and for its machine. Every figure is a total since their start."""

import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

#: The columns of /proc/stat.
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def sample(pid: int) -> dict[str, Any]:
    ticks = os.sysconf("SC_CLK_TCK")
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    states = Path("/proc/stat").read_text().split()[1:]
    return {
        "at": round(time.time(), 2),
        "cpu_s": (int(fields[11]) + int(fields[12])) / ticks,
        "kernel_s": int(fields[12]) / ticks,
        "mb": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
        "cores": os.cpu_count() or 1,
        "machine": {name: int(it) / ticks for name, it in zip(STATES, states, strict=False)},
        "segments": tcp_segments(),
        **threads(pid),
    }


def threads(pid: int) -> dict[str, dict[str, float]]:
    """For each name of thread, the seconds that it ran, and that it waited for a processor."""
    ran: Counter[str] = Counter()
    queued: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = (task / "comm").read_text().rstrip("-0123456789\n")
            ran_ns, queued_ns, _ = (task / "schedstat").read_text().split()
            ran[name] += int(ran_ns)
            queued[name] += int(queued_ns)
    return {
        key: {name: round(ns / 1e9, 2) for name, ns in totals.items()}
        for key, totals in [("ran_s", ran), ("queued_s", queued)]
    }


def tcp_segments() -> int:
    """Those that the machine has sent and received."""
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (it.split() for it in lines if it.startswith("Tcp:"))
    return sum(int(values[names.index(it)]) for it in ("InSegs", "OutSegs"))
