#!/usr/bin/env python3
"""Draws the plots of journal/runs/plots from journal/runs/results. It needs matplotlib."""

import json
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib.pyplot as plt

RUNS = Path(__file__).parent.parent / "journal/runs"
CAPACITY_P99_MS = 2000
# Medians at the full target, from the members' logs. The last is what is left of the median credit wait.
STAGES_MS = {"wait for the seal": 250, "seal": 10, "prove": 1057, "verify": 51, "anchor, pull, credit": 54}

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "kedge", "figure.figsize": (7, 3.6)})
plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "legend.frameon": False})


def read(name):
    return [json.loads(line) for line in (RUNS / "results" / name).open()]


def save(name, **labels):
    plt.gca().set(**labels)
    plt.tight_layout()
    plt.savefig(RUNS / "plots" / f"{name}.svg", metadata={"Date": None})
    plt.close()


def points(runs, workload, shards):
    """Each run's rate and credit p99, if it left nothing incomplete."""
    return sorted(
        (run["run"]["recipe"]["rate"], run["credit_ms"]["p99"])
        for run in runs
        if (run["run"]["recipe"]["workload"], run["run"]["shards"]) == (workload, shards)
        and run["credited"] == run["offered"]
    )


def scaling(runs):
    sizes = [2, 4, 8, 16]
    for workload in ("peak", "scatter"):
        rates = [
            max(rate for rate, p99 in points(runs, workload, shards) if p99 <= CAPACITY_P99_MS)
            for shards in sizes
        ]
        plt.plot(sizes, [rate / 1000 for rate in rates], "o-", label=workload)
    plt.plot([0, 16], [0, 320], ":", color="grey", label="20,000 a second a shard")
    plt.legend()
    save("scaling", xlabel="shards", xticks=sizes, ylabel="capacity, thousands a second")


def wait_against_load(runs):
    for shards in (4, 8, 16, 64):
        rates, waits = zip(*points(runs, "peak", shards))
        plt.plot([rate / shards / 1000 for rate in rates], waits, "o-", label=f"{shards} shards")
    plt.axhline(1500, linestyle=":", color="grey", label="the floor")
    plt.legend()
    save("wait-against-load", xlabel="thousands a second a shard", ylabel="credit p99, ms")


def stages():
    plt.bar_label(plt.barh(list(STAGES_MS), list(STAGES_MS.values())), padding=3)
    plt.gca().invert_yaxis()
    save("stages", xlabel="ms, for a typical payment at the full target")


def power_loss(run):
    steps = [step for step in run["timeline"] if step["offered_per_s"]]
    for key, label in (("credit_p99_ms", "credited"), ("ack_p99_ms", "acknowledged")):
        plt.plot([step["from_s"] for step in steps], [step[key] for step in steps], label=label)
    plt.legend()
    save("power-loss", xlabel="seconds", ylabel="p99 of each second's payments, ms")


def growth(run, window=3):
    """Throughput while a ledger grows. `marks` in the report says what was done at which second."""
    steps = [step for step in run["timeline"] if step["offered_per_s"]]
    # Blocks become final whole, so single seconds are uneven.
    windows = [steps[at : at + window] for at in range(len(steps) - window + 1)]
    times = [steps[0]["from_s"] + window / 2 for steps in windows]
    lines = (("offered", "offered", ":"), ("acked", "acknowledged", "-"), ("final", "final", "-"))
    for key, label, style in lines:
        rates = [sum(step[f"{key}_per_s"] for step in steps) / window / 1000 for steps in windows]
        plt.plot(times, rates, style, label=label)
    for name, second in run["marks"].items():
        plt.axvline(second, color="grey", linewidth=0.8)
        plt.annotate(name, (second, 0), (3, 4), textcoords="offset points", rotation=90)
    plt.ylim(bottom=0)
    plt.legend(loc="lower right")
    save("growth", xlabel="seconds", ylabel=f"thousands a second, over {window} s")


def spread(runs: list[dict[str, Any]], build: str, label: str, color: str) -> None:
    """One build's waits at each rate: a dot for every run, and a line through the medians."""
    own = [(run["rate"] / 1000, run["p99_ms"] / 1000) for run in runs if run["build"] == build]
    rates = sorted({rate for rate, _ in own})
    medians = [median(wait for at, wait in own if at == rate) for rate in rates]
    plt.plot(rates, medians, color=color)
    plt.scatter(*zip(*own), color=color, s=12, label=label)


def beside_release(runs: list[dict[str, Any]]) -> None:
    """The plot of journal/runs/figures-of-4a168be5.md."""
    plt.figure(figsize=(9, 3.6))
    panels = (
        ("calls", "Single calls with reads, 4 shards, 32 cores", "worst shard's credit p99, s", 1.5),
        ("batches", "Batches by key, 1 shard, 12 cores", "finality p99, s", 2),
    )
    for number, (load, title, ylabel, target_s) in enumerate(panels, 1):
        axes, own = plt.subplot(1, 2, number), [run for run in runs if run["load"] == load]
        spread(own, "1858dafc", "1858dafc", "tab:orange")
        spread(own, "53b4e6d0", "this version", "tab:blue")
        plt.axhline(target_s, linestyle=":", color="grey", label=f"{target_s} s")
        if load == "batches":
            spread(own, "PostgreSQL 15", "PostgreSQL 15, at its most", "tab:green")
        axes.set(title=title, xlabel="thousands of payments a second", ylabel=ylabel)
        axes.set(xlim=(0, None), ylim=(-0.3, 10))
        plt.legend(loc="upper left")
    save("beside-1858dafc")


curve = read("scaling.jsonl")
full = [run for run in read("full-target.jsonl") if run["ledger"] == "third"]
scaling(curve)
wait_against_load(curve + [run for run in full if run["name"] in ("five minutes", "raised")])
stages()
power_loss(next(run for run in full if run["name"] == "power loss"))
growth([run for run in read("growth.jsonl") if run["name"] == "growing"][-1])
beside_release(read("wait-against-load.jsonl"))
