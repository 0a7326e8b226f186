"""Prints where each run's time went: by step, by kind of machine, and on the slowest shards."""

import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from .report import Json, samples_between

#: The upper bounds of the buckets of a node's histograms.
BOUNDS_MS: list[float] = [
    1,
    2,
    3,
    5,
    7,
    10,
    15,
    20,
    30,
    50,
    100,
    200,
    350,
    500,
    750,
    1000,
    1250,
    1500,
    1750,
]
BOUNDS_MS += [2000, 3000, 4000, 5000, 7500, 10_000, 15_000, 20_000, 30_000, math.inf]
STEPS = ["sealing", "proving", "verifying", "storing", "anchoring", "sending", "crediting"]
READS = ["balance read", "status check", "statement page"]
SLOWEST = 6
TELLER_BUCKET = re.compile(r"^kedge_teller_(\w+)_seconds_bucket\{(.*)\} (\d+)$", re.MULTILINE)
#: The steps of a generator's timeline that share a row.
TIMELINE_STEPS = 5

#: How many waits there were of each length, in ms.
Waits = Counter[float]


def quantile(waits: Waits, share: float) -> float:
    rank = share * waits.total()
    for wait, count in sorted(waits.items()):
        if (rank := rank - count) <= 0:
            return wait
    return math.nan


def of_generator(histogram: Json) -> Waits:
    waits = Counter({us / 1000: count for us, count in histogram["ended"]})
    return waits + Counter({math.inf: histogram["endless"]})


def of_buckets(bounds_ms: list[float], counts: list[int]) -> Waits:
    """Each bucket's waits are spread evenly over ten points within it."""
    waits: Waits = Counter()
    for lower, upper, count in zip([0, *bounds_ms], bounds_ms, counts, strict=False):
        for tenth in range(10 * (count > 0)):
            waits[lower + (upper - lower) * (tenth + 0.5) / 10] += count
    return waits


def of_node(before: Json, after: Json) -> Waits:
    counts = zip(before["counts"], after["counts"], strict=True)
    return of_buckets(BOUNDS_MS, [later - earlier for earlier, later in counts])


def of_teller(metrics: Path) -> dict[str, Waits]:
    """What each of a teller's histograms has gained since the scrape before the run."""
    totals: dict[str, Counter[float]] = defaultdict(Counter)
    for path, sign in [(metrics, 1), (metrics.with_suffix(".metrics-before"), -1)]:
        for name, labels, count in TELLER_BUCKET.findall(path.read_text()):
            values = dict(re.findall(r'(\w+)="([^"]*)"', labels))
            bound_s = float(values.pop("le"))
            totals[" ".join([name, *values.values()])][bound_s] += sign * int(count)
    return {
        name: of_buckets(
            [1000 * it for it in below], [b - a for a, b in pairwise([0, *below.values()])]
        )
        for name, below in totals.items()
    }


@dataclass(frozen=True)
class Process:
    name: str
    #: Its machine's folder of results.
    machine: Path
    first: Json
    last: Json

    @property
    def role(self) -> str:
        return self.name.partition("-")[0]

    def used(self, key: str) -> float:
        return float(self.last[key] - self.first[key])

    def by_name(self, key: str) -> dict[str, float]:
        return {name: it - self.first[key].get(name, 0) for name, it in self.last[key].items()}

    @property
    def machine_s(self) -> float:
        return sum(self.by_name("machine").values())

    def machine_share(self, *states: str) -> float:
        return sum(self.by_name("machine")[it] for it in states) / self.machine_s


@dataclass
class Shard:
    waits: dict[str, Waits]
    elections: int = 0
    generator_lag_ms: float = 0


def members(status: Json) -> Iterator[tuple[int, str, Json]]:
    for shard in status["shards"]:
        yield from ((shard["shard"], it["name"], it["status"]) for it in shard["members"])


def read_shards(results: Path, start: int) -> dict[int, Shard]:
    shards: dict[int, Shard] = defaultdict(lambda: Shard(defaultdict(Counter)))
    before, after = (
        json.loads(next(results.rglob(f"{start}/{it}.json")).read_text())
        for it in ("status-before", "status")
    )
    for (number, _, old), (_, _, new) in zip(members(before), members(after), strict=True):
        if old and new:
            waits, earlier, later = shards[number].waits, old["waits"], new["waits"]
            waits["acknowledging"] += of_node(earlier["acknowledged"], later["acknowledged"])
            for step in STEPS:
                waits[step] += of_node(earlier["steps"][step], later["steps"][step])
            shards[number].elections = max(shards[number].elections, new["term"] - old["term"])
    for path in results.rglob(f"{start}/load-0-*.json"):
        part = json.loads(path.read_text())
        for number, it in enumerate(part["shards"]):
            if credits := of_generator(it["credit"]):
                shards[number].waits["caller's credit"] += credits
                shards[number].generator_lag_ms = quantile(of_generator(part["lag"]), 0.99)
        for number, reads in enumerate(part.get("reads") or []):
            for name, it in zip(READS, reads, strict=True):
                shards[number].waits[name] += of_generator(it)
    return shards


def table(header: list[str], rows: Iterable[list[str]]) -> None:
    print("\n| " + " | ".join(header) + " |\n|---|" + "--:|" * (len(header) - 1))
    for row in rows:
        print("| " + " | ".join(row) + " |")


def ms(wait: float) -> str:
    return "never" if math.isinf(wait) else f"{wait:,.0f}"


def print_spread(places: str, steps: dict[str, list[Waits]]) -> None:
    """The three places are those at 50%, at 90% and last, in the order of their waits."""
    rows = []
    for step, everywhere in steps.items():
        row = [step]
        for share in (0.5, 0.99):
            waits = sorted(quantile(it, share) for it in everywhere if it)
            row += [ms(waits[int(at * (len(waits) - 1))]) if waits else "" for at in (0.5, 0.9, 1)]
        rows.append(row)
    table(["ms", f"p50: half of the {places}", "90%", "last", "p99: half", "90%", "last"], rows)


def print_steps(shards: dict[int, Shard]) -> None:
    steps = ["acknowledging", *STEPS, "caller's credit", *READS]
    print_spread("shards", {step: [it.waits[step] for it in shards.values()] for step in steps})


def print_tellers(results: Path, start: int) -> None:
    steps: dict[str, list[Waits]] = defaultdict(list)
    for path in results.rglob(f"{start}/*.metrics"):
        if path.with_suffix(".metrics-before").exists():
            for name, waits in of_teller(path).items():
                steps[name] += [waits] if waits else []
    print_spread("tellers", {name: it for name, it in sorted(steps.items()) if it})


def print_timeline(parts: list[Json]) -> None:
    """Credits' waits by when their payments were due, which shows what a fault cost."""
    rows: dict[int, Waits] = defaultdict(Counter)
    for part in parts:
        for index, step in enumerate(part["timeline"]):
            rows[index - index % TIMELINE_STEPS] += of_generator(step["credit"])
    table(
        ["From step", "Credit p50", "p99", "Latest"],
        (
            [str(index), *(ms(quantile(waits, it)) for it in (0.5, 0.99, 1))]
            for index, waits in sorted(rows.items())
            if waits
        ),
    )


def print_machines(processes: list[Process], payments: int) -> None:
    """Whatever else runs on a machine, such as a generator or a tunnel, is `other`."""
    roles: dict[str, dict[Path, list[Process]]] = defaultdict(lambda: defaultdict(list))
    for it in processes:
        roles[it.role][it.machine].append(it)
    rows = []
    for role, machines in sorted(roles.items()):
        shares = []
        for group in machines.values():
            one = group[0]
            own, kernel = (
                sum(it.used(key) for it in group) / one.machine_s for key in ("cpu_s", "kernel_s")
            )
            proofs = sum(it.by_name("ran_s").get("prove", 0) for it in group) / one.machine_s
            idle, disk, stolen = map(one.machine_share, ("idle", "iowait", "steal"))
            other = 1 - own - idle - disk - stolen
            shares.append((proofs, own - kernel - proofs, kernel, other, disk, stolen, idle))
        cpu_s = sum(it.used("cpu_s") for group in machines.values() for it in group)
        segments = sum(group[0].used("segments") for group in machines.values())
        rows.append(
            [f"{role} ({len(machines)})", *(f"{mean(it):.0%}" for it in zip(*shares, strict=True))]
            + [f"{min(it[-1] for it in shares):.0%}", f"{max(it[-2] for it in shares):.0%}"]
            + [f"{cpu_s / payments * 1e6:.0f}", f"{segments / payments:.1f}"]
        )
    header = ["Machines", "Proofs", "Computing", "Kernel", "Other", "Disk", "Stolen", "Idle"]
    table([*header, "Least idle", "Most stolen", "µs a payment", "Packets a payment"], rows)


def print_threads(processes: list[Process], payments: int) -> None:
    rows = []
    for role in ("shard", "main", "teller"):
        ran: dict[str, float] = defaultdict(float)
        busiest: dict[str, float] = defaultdict(float)
        for it in (it for it in processes if it.role == role):
            for name, seconds in it.by_name("ran_s").items():
                ran[name] += seconds
                busiest[name] = max(busiest[name], seconds / it.used("at"))
        for name in sorted(ran, key=lambda it: -ran[it]):
            if ran[name] > 0.02 * sum(ran.values()):
                rows.append(
                    [f"{role}: {name}", f"{ran[name] / payments * 1e6:.1f}", f"{busiest[name]:.2f}"]
                )
    table(["Threads", "µs a payment", "Cores, in the busiest process"], rows)


def print_slowest(shards: dict[int, Shard], processes: list[Process]) -> None:
    p99s = {
        number: {step: quantile(waits, 0.99) for step, waits in it.waits.items() if waits}
        for number, it in shards.items()
    }
    steps = ["acknowledging", *STEPS]
    usual = {
        step: median([it[step] for it in p99s.values() if step in it] or [0]) for step in steps
    }
    rows = []
    for number in sorted(p99s, key=lambda it: -p99s[it].get("caller's credit", 0))[:SLOWEST]:
        own = p99s[number]
        step = max(steps, key=lambda it: own.get(it, 0) - usual[it])
        seats = sorted(
            (it for it in processes if it.name.startswith(f"shard-{number}-")),
            key=lambda it: it.name,
        )
        rows.append(
            [str(number), ms(own.get("caller's credit", 0)), f"{step} {ms(own.get(step, 0))}"]
            + [
                " ".join(f"{100 * it.machine_share(state):.0f}" for it in seats)
                for state in ("steal", "idle")
            ]
            + [str(shards[number].elections), ms(shards[number].generator_lag_ms)]
        )
    header = ["Shard", "Credit p99", "Step furthest above the median's p99", "Stolen % by seat"]
    table([*header, "Idle %", "Elections", "Generator's lag p99"], rows)


def print_times(results: Path) -> None:
    for start in sorted({int(it.parent.name) for it in results.rglob("status-before.json")}):
        parts = [json.loads(it.read_text()) for it in results.rglob(f"{start}/load-*.json")]
        if not parts:
            continue
        seconds = parts[0]["run"]["recipe"]["seconds"]
        processes = [
            Process(path.stem, path.parent, during[0], during[-1])
            for path, during in samples_between(results, start, start + seconds)
        ]
        offered = sum(it["counts"]["offered"] for it in parts)
        sampled = round(offered * mean(it.used("at") for it in processes) / seconds)
        print(f"\n## {offered / seconds:,.0f} a second for {seconds:.0f} s, from {start}")
        shards = read_shards(results, start)
        print_steps(shards)
        print_tellers(results, start)
        print_machines(processes, sampled)
        print_threads(processes, sampled)
        print_slowest(shards, processes)
        print_timeline(parts)
        print(f"\nThe most elections on one shard: {max(it.elections for it in shards.values())}")
