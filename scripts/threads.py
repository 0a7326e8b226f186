"""What the threads of a ledger's nodes have used so far, from Linux's /proc."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple


class Thread(NamedTuple):
    """What one thread has used. Its name is cut at the first character that is no letter."""

    id: int
    name: str
    cpu_us: int
    wakes: int


def of_process(pid: int) -> Iterator[Thread]:
    """The threads that a process has now."""
    for task in Path("/proc", str(pid), "task").iterdir():
        try:
            name = re.split(r"[^a-z]", (task / "comm").read_text())[0]
            time_ns, _, slices = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        yield Thread(int(task.name), name, time_ns // 1000, slices)


def used(folder: Path, leaders: set[str]) -> dict[str, float]:
    """Microseconds by role and thread, and page faults, for the nodes that `kedge dev` runs in `folder`.

    Provers' threads are left out, since most of their time is the burn.
    """
    totals: Counter[str] = Counter()
    for node in json.loads((folder / "nodes.json").read_text()):
        role = "leader" if node["name"] in leaders else "followers"
        role = role if isinstance(node["shard"], int) else "main"
        process = Path("/proc", str(node["pid"]))
        totals["faults"] += int((process / "stat").read_text().rpartition(")")[2].split()[7])
        for thread in of_process(node["pid"]):
            if thread.name != "prove":
                totals[f"{role}.{thread.name}"] += thread.cpu_us
    return dict(totals)


def peak_bytes(folder: Path) -> dict[str, int]:
    """The most that each shard's member has had resident, by its name."""
    peaks = {}
    for node in json.loads((folder / "nodes.json").read_text()):
        if isinstance(node["shard"], int):
            status = Path("/proc", str(node["pid"]), "status").read_text()
            peaks[node["name"]] = int(status.partition("VmHWM:")[2].split()[0]) << 10
    return peaks
