"""What the threads of a ledger's nodes have used so far, from Linux's /proc."""

import json
import re
from collections import Counter
from pathlib import Path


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
        for task in (process / "task").iterdir():
            try:
                name = re.split(r"[^a-z]", (task / "comm").read_text())[0]
                time_ns = int((task / "schedstat").read_text().split()[0])
            except OSError:
                continue
            if name != "prove":
                totals[f"{role}.{name}"] += time_ns // 1000
    return dict(totals)


def peak_bytes(folder: Path) -> dict[str, int]:
    """The most that each shard's member has had resident, by its name."""
    peaks = {}
    for node in json.loads((folder / "nodes.json").read_text()):
        if isinstance(node["shard"], int):
            status = Path("/proc", str(node["pid"]), "status").read_text()
            peaks[node["name"]] = int(status.partition("VmHWM:")[2].split()[0]) << 10
    return peaks
