"""Joins what the machines recorded, and checks every balance after each run."""

import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import mean
from typing import Any

Json = dict[str, Any]
#: A fingerprint is a sum of 128 bits that wraps.
MODULUS = 1 << 128


def census(results: Path, start: int) -> list[Json]:
    """The parts of the census after a run, or none unless all are there."""
    parts = [json.loads(it.read_text()) for it in results.rglob(f"{start}/census-*.json")]
    names = sorted(it["part"] for it in parts)
    return parts if names == sorted(f"{it + 1}/{len(parts)}" for it in range(len(parts))) else []


def fingerprint(parts: list[Json]) -> int | None:
    """That of all accounts, if the parts hold the whole supply."""
    if parts and sum(int(it["balances"]) for it in parts) == int(parts[0]["supply"]):
        return sum(int(it["fingerprint"], 16) for it in parts) % MODULUS
    return None


def samples_between(results: Path, start: float, end: float) -> Iterator[tuple[Path, list[Json]]]:
    """Each process's file with its samples in that time, if it has at least two."""
    for path in results.rglob("*.usage"):
        samples = [json.loads(it) for it in path.read_text().split("\n")[:-1]]
        if len(during := [it for it in samples if start <= it["at"] <= end]) > 1:
            yield path, during


def machines(results: Path, start: float, end: float) -> Json:
    """For each role, what its processes used and how full their machines were."""
    roles = defaultdict(list)
    for path, during in samples_between(results, start, end):
        first, last = during[0], during[-1]
        seconds = last["at"] - first["at"]
        used = (last["cpu_s"] - first["cpu_s"]) / seconds
        idle = sum(last["machine"][it] - first["machine"][it] for it in ("idle", "iowait"))
        busy = 1 - idle / seconds / last["cores"]
        roles[path.name.partition("-")[0]].append((used, busy, max(it["mb"] for it in during)))
    return {
        role: {
            "processes": len(rows),
            "cores_used": round(sum(it[0] for it in rows), 1),
            "machines_busy_mean": round(mean(it[1] for it in rows), 2),
            "machines_busy_most": round(max(it[1] for it in rows), 2),
            "most_mb": max(it[2] for it in rows),
        }
        for role, rows in sorted(roles.items())
    }


def merged(kedge: str, files: list[Path]) -> list[Json]:
    """The report of each load of a run."""
    loads = defaultdict(list)
    for path in sorted(files):
        loads[path.name.split("-")[1]].append(str(path))
    words = [kedge, "bench-merge", "--json"]
    # It warns that it has checked no balance.
    ran = [
        subprocess.run([*words, *it], capture_output=True, text=True, check=False)
        for _, it in sorted(loads.items())
    ]
    return [json.loads(it.stdout) if it.returncode == 0 else {"error": it.stderr} for it in ran]


def costs(results: Path, start: int, loads: list[Json]) -> Json:
    """Generators and the object store are left out. Provers, verifiers and tellers are counted."""
    used = machines(results, start, start + loads[0]["run"]["recipe"]["seconds"])
    cores, rate = (
        sum(it["cores_used"] for role, it in used.items() if role not in ("store", "generator")),
        sum(it["final_per_s"] for it in loads),
    )
    return {"machines": used, "final_per_s_per_core_used": round(rate / cores) if cores else None}


def report(kedge: str, results: Path) -> bool:
    """Prints a line of JSON for each run, and tells whether every balance was right.

    `balances_right` is null for a run with no whole census after it. The next one covers it too.
    It is also null if a part's report or a payment's outcome is missing since the census before.
    """
    starts = {int(it.parent.name) for it in results.rglob("*.json") if it.parent.name.isdigit()}
    expected: int | None = None
    verdicts = []
    for start in sorted(starts):
        parts = census(results, start)
        found = fingerprint(parts)
        if loads := merged(kedge, list(results.rglob(f"{start}/load-*.json"))):
            line: Json = {"start": start, "loads": loads}
            if any("error" in it or it["unknown"] for it in loads):
                expected = None
            if not any("error" in it for it in loads):
                if expected is not None:
                    expected = (expected + sum(int(it["effect"], 16) for it in loads)) % MODULUS
                line |= costs(results, start, loads)
            line["supply_right"] = found is not None if parts else None
            can_tell = parts and (found is None or expected is not None)
            verdicts.append(found is not None and found == expected if can_tell else None)
            print(json.dumps(line | {"balances_right": verdicts[-1]}))
        expected = found if parts else expected
    return False not in verdicts and verdicts[-1:] == [True]
