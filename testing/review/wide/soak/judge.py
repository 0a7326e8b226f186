"""Holds each episode and each lap against the promises' figures, and tells the lies."""

from collections.abc import Callable
from statistics import median

from ...keyed.case import Case
from ...keyed.falsify import Copy
from ...keyed.tellers import Json

#: An episode, one of its figures, the most that is promised, and the promise.
LIMITS = [
    ("region_dies", "longest_ms", 5000, "B45"),
    ("region_is_lossy", "longest_ms", 10_000, "B60"),
    ("two_regions_part", "longest_ms", 10_000, "B60"),
    ("region_is_lossy", "elections", 2, "B44"),
    ("two_regions_part", "elections", 2, "B44"),
    ("region_is_congested", "elections", 2, "B44"),
    ("survivor_crashes", "pause_ms", 2000, "B63"),
    ("leader_is_killed", "longest_ms", 3500, "D83"),
    ("leader_is_paused", "longest_ms", 3500, "D83"),
    ("leader_is_cut_off", "longest_ms", 3500, "D83"),
    ("follower_is_killed", "longest_ms", 3500, "D83"),
    ("leader_is_killed", "pause_ms", 600, "D83"),
    ("leader_is_paused", "pause_ms", 1000, "D83"),
    ("leader_is_cut_off", "pause_ms", 1000, "D83"),
    ("leader_is_slow", "elections", 1, "D84"),
    ("calm", "elections", 0, "D84"),
]
#: How much more the last lap may have than the first of the second half, and still be level.
LEVEL = {"memory": 1.1, "disk": 1.1, "disk without the index": 1.1, "waits": 1.25}
#: How long a node may be unhealthy without a break, as one is while it refills an emptied disk.
SICK_S = 300
KEY_WINDOW_S = 3600 * 17 / 16
WAITS = ["keyed_p99_ms", "nonce_p99_ms", "ack_p99_ms"]


def judge(entries: list[Json]) -> Case:
    case = Case(entries)
    for it in case.calls["expect"]:
        case.need(it["rule"], it["holds"], it["what"], it["got"], it["ended"])
    for it in case.calls["story"]:
        for name, figure, most, promise in LIMITS:
            if it["name"] == name:
                what = f"{name}: {figure} is over {most}"
                case.need(promise, it[figure] <= most, what, it, it["ended"])
    for it in case.calls["sample"]:
        for node, budget in it["budget"].items():
            got = node, it["memory"].get(node, 0), budget
            case.need("D38", got[1] <= budget, "a member is over its budget", got, it["ended"])
    names = {it["name"] for it in case.calls["story"]}
    ids = "B1 B8 B16" + " B43" * ("fleet_rolls" in names)
    ids += " B65" * ("store_is_down_for_an_hour" in names)
    for lap in case.calls["lap"]:
        holds = lap["audit"] and not lap["wrong"] and list(lap["outcomes"]) == ["credited"]
        case.need(ids, holds, "not every payment was credited once", lap, lap["ended"])
    check_health(case)
    if len(laps := case.calls["lap"]) >= 4:
        check_levels(case, laps[len(laps) // 2], laps[-1])
    return case


def check_health(case: Case) -> None:
    since: dict[str, float] = {}
    for it in case.calls["sample"]:
        since = {node: since.get(node, float(it["ended"])) for node in it["sick"]}
        late = [node for node, began in since.items() if it["ended"] - began > SICK_S]
        case.need("B17 D24", not late, f"a node is sick for over {SICK_S} s", late, it["ended"])


def usual(case: Case, lap: Json, kind: str) -> dict[str, float]:
    """Each process's median over the lap."""
    samples = [it[kind] for it in case.calls["sample"] if lap["began"] < it["ended"] < lap["ended"]]
    names = sorted({name for it in samples for name in it})
    return {name: median(it[name] for it in samples if name in it) for name in names}


def has_outlasted_keys(case: Case) -> bool:
    """The index must keep every row of the key window, and so grows for that long."""
    laps = case.calls["lap"]
    return bool(laps and laps[len(laps) // 2]["began"] - laps[0]["began"] > KEY_WINDOW_S)


def check_levels(case: Case, earlier: Json, last: Json) -> None:
    for it in case.calls["sample"]:
        it["disk without the index"] = {
            node: it["disk"][node] - size
            for node, size in it["index"].items()
            if node in it["disk"]
        }
    for kind, factor in LEVEL.items():
        if kind == "disk" and not has_outlasted_keys(case):
            # Until then, a disk may grow in step with the time since the first payment.
            start = case.calls["lap"][0]["began"]
            ages = [(it["began"] + it["ended"]) / 2 - start for it in (earlier, last)]
            factor *= ages[1] / ages[0]
        before, after = (
            {it: lap[it] for it in WAITS} if kind == "waits" else usual(case, lap, kind)
            for lap in (earlier, last)
        )
        for name in before:
            got = name, before[name], after[name]
            case.need("B62", after[name] <= factor * before[name], f"{kind} grew", got)


def print_figures(case: Case) -> None:
    print("\nEach time that an episode was run, with the load average:")
    for name in dict.fromkeys(it["name"] for it in case.calls["story"]):
        print(name)
        for figure in ("longest_ms", "pause_ms", "elections", "healed_s", "load"):
            values = (it[figure] for it in case.calls["story"] if it["name"] == name)
            print(f"  {figure:26}", *(f"{it:7.0f}" for it in values))
    print("\nEach lap. Waits are of its calm parts. Sizes are the largest median, in MB:")
    laps = case.calls["lap"]
    print(f"  {'credited':26}", *(f"{it['outcomes'].get('credited', 0):7}" for it in laps))
    for figure in [*WAITS, "load"]:
        print(f"  {figure:26}", *(f"{it[figure]:7.0f}" for it in laps))
    sick = [it["ended"] for it in case.calls["sample"] if it.get("sick")]
    counts = (sum(lap["began"] < it < lap["ended"] for it in sick) for lap in laps)
    print(f"  {'seconds with a sick node':26}", *(f"{10 * it:7}" for it in counts))
    for kind in ("memory", "disk", "index"):
        sizes = [usual(case, it, kind) for it in laps]
        for role in ("main", "shard", "teller"):
            own = [[it for name, it in each.items() if name.startswith(role)] for each in sizes]
            if all(map(any, own)):
                print(f"  {f'{kind} of {role}':26}", *(f"{max(it) / 1e6:7.0f}" for it in own))
    if not has_outlasted_keys(case):
        print(
            "The index is NOT shown to level off. It grows for a key window, which takes 14 laps."
        )


Lie = Callable[[Copy], None]


class Over:
    """An episode passes one limit by the least that it can."""

    def __init__(self, name: str, figure: str, most: int) -> None:
        self.__name__, self.name, self.change = f"{name}_{figure}", name, {figure: most + 1}

    def __call__(self, copy: Copy) -> None:
        next(it for it in copy.calls("story") if it["name"] == self.name).update(self.change)


def grow(copy: Copy, kind: str) -> None:
    if len(laps := list(copy.calls("lap"))) < 4:
        raise StopIteration
    if kind == "waits":
        laps[-1]["ack_p99_ms"] = 1.5 * laps[len(laps) // 2]["ack_p99_ms"]
    for it in copy.calls("sample"):
        if it["ended"] > laps[-1]["began"] and "shard-0-1" in it.get(kind, {}):
            it[kind]["shard-0-1"] *= 1.5


def memory_leaks(copy: Copy) -> None:
    grow(copy, "memory")


def a_disk_fills(copy: Copy) -> None:
    grow(copy, "disk")


def waits_rise(copy: Copy) -> None:
    grow(copy, "waits")


def the_index_swells(copy: Copy) -> None:
    if len(laps := list(copy.calls("lap"))) < 4:
        raise StopIteration
    for it in copy.calls("sample"):
        for node in it["disk"].keys() & it["index"].keys():
            more = it["disk"][node] * (it["ended"] > laps[-1]["began"])
            it["disk"][node] += more
            it["index"][node] += more


def a_refill_never_ends(copy: Copy) -> None:
    samples = list(copy.calls("sample"))
    if not samples or samples[-1]["ended"] - samples[0]["ended"] <= SICK_S:
        raise StopIteration
    for it in samples:
        it["sick"].append("shard-1-2")


def a_balance_is_wrong(copy: Copy) -> None:
    next(copy.calls("lap"))["wrong"] = [1]


def a_payment_is_refused(copy: Copy) -> None:
    next(copy.calls("lap"))["outcomes"]["refused"] = 1


LIES: dict[Lie, str] = {Over(*it[:3]): it[3] for it in LIMITS}
LIES |= dict.fromkeys([memory_leaks, a_disk_fills, the_index_swells, waits_rise], "B62")
LIES[a_refill_never_ends] = "D24"
LIES |= dict.fromkeys([a_balance_is_wrong, a_payment_is_refused], "B1")
