"""Joins what the machines recorded, and checks every balance after each run."""

import json
import subprocess
from collections import defaultdict
from pathlib import Path
from statistics import mean
from typing import Any

Json = dict[str, Any]
#: A fingerprint is a sum of 128 bits that wraps.
MODULUS = 1 << 128


def fingerprint(parts: list[Json]) -> int | None:
    """That of all accounts, if the parts are complete and hold the whole supply."""
    names = sorted(it["part"] for it in parts)
    is_complete = names == sorted(f"{it + 1}/{len(parts)}" for it in range(len(parts)))
    if (
        parts
        and is_complete
        and sum(int(it["balances"]) for it in parts) == int(parts[0]["supply"])
    ):
        return sum(int(it["fingerprint"], 16) for it in parts) % MODULUS
    return None


def machines(results: Path, start: float, end: float) -> Json:
    """For each role, what its processes used and how full their machines were."""
    roles = defaultdict(list)
    for path in results.rglob("*.usage"):
        samples = [json.loads(it) for it in path.read_text().split("\n")[:-1]]
        if len(during := [it for it in samples if start <= it["at"] <= end]) > 1:
            first, last = during[0], during[-1]
            seconds = last["at"] - first["at"]
            used = (last["cpu_s"] - first["cpu_s"]) / seconds
            busy = 1 - (last["idle_s"] - first["idle_s"]) / seconds / last["cores"]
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


def report(kedge: str, results: Path) -> bool:
    """Prints a line of JSON for each run, and tells whether every balance was right."""
    starts = {int(it.parent.name) for it in results.rglob("*.json") if it.parent.name.isdigit()}
    before, is_right = None, True
    for start in sorted(starts):
        censuses = results.rglob(f"{start}/census-*.json")
        after = fingerprint([json.loads(it.read_text()) for it in censuses])
        if loads := merged(kedge, list(results.rglob(f"{start}/load-*.json"))):
            line: Json = {"start": start, "balances_right": False, "loads": loads}
            if not any("error" in it for it in loads):
                effect = sum(int(it["effect"], 16) for it in loads)
                line["balances_right"] = before is not None and (before + effect) % MODULUS == after
                line["machines"] = machines(
                    results, start, start + loads[0]["run"]["recipe"]["seconds"]
                )
                cores = sum(it["cores_used"] for it in line["machines"].values())
                rate = sum(it["final_per_s"] for it in loads)
                line["final_per_s_per_core_used"] = round(rate / cores) if cores else None
            print(json.dumps(line))
            is_right &= line["balances_right"]
        before = after
    return is_right
