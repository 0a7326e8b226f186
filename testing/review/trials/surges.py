"""Anchors come late under a flood of batches, so leaders admit only what they can finalise."""

import time

from ..statuses import stories
from .stores import rebuild, store
from .trial import Trial, report, tried

SHARDS, FLOOD_RATE, FLOOD_S = 2, 100_000, 24


def stutter(trial: Trial, times: int) -> None:
    """The main shard's members verify too, and now run a fifth of the time."""
    for _ in range(times):
        with stories.paused(trial, trial.ledger.members("main")):
            time.sleep(2)
        time.sleep(0.5)


def a_surge_meets_faults(trial: Trial) -> None:
    """Buckets move, a leader crashes and a shard is rebuilt. Afterwards no limit may linger."""
    with trial.running(SHARDS, objects=store(trial) | {"local_blocks": 4096}) as ledger:
        trial.tellers.open_for_trial_accounts()
        trial.movers = list(range(1, 200))
        keyed = ["--keyed", "--workload", "bulk", "--check"]
        keyed += [f"--teller={it}" for it in trial.tellers.files()]
        flood = trial.bench(
            *keyed, "--rate", FLOOD_RATE, "--seconds", FLOOD_S, "--drain-seconds", 280
        )
        time.sleep(2)
        stutter(trial, 3)
        stories.move_some(trial, 8)
        ledger.stop(leader := stories.leader(trial, 0))
        stutter(trial, 2)
        ledger.start(leader)
        rebuild(trial, 1)
        stutter(trial, 2)
        stories.move_some(trial, 8)
        found = report(flood)
        trial.record.write("surge", report=found)
        tried(found["refusals"], "overload")
        got = {it: found[it] for it in ("offered", "credited", "refused", "unknown", "check")}
        trial.expect("B1 B2", found["check"]["ok"], "a surge lost or repeated a payment", got)
        trial.expect("D37", found["credited"] == found["offered"], "a payment has no end", got)
        after = report(trial.bench(*keyed, "--rate", 10_000, "--seconds", 10, "--seed", 2))
        got = {it: after[it] for it in ("admitted_share", "refusals", "credit_ms")}
        holds = after["check"]["ok"] and after["admitted_share"] == 1
        trial.expect("D51", holds, "a steady load is refused after the surge", got)


TRIALS = [a_surge_meets_faults]
