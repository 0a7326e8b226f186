"""One lap's payments: half of the payers pay by key through the tellers, and half by nonce."""

import csv
import json
import random
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from math import inf
from pathlib import Path

from ...books import BUCKETS
from ...keyed.tellers import Json
from ...ledger import Ledger

SHARDS = 2


@dataclass(slots=True)
class Payment:
    is_keyed: bool
    shard: int
    #: On the record's clock.
    due: float
    acknowledged: float
    credited: float


def balances(ledger: Ledger) -> dict[int, int]:
    rows = csv.DictReader(ledger.insist("export").splitlines())
    return {int(it["account"]): int(it["balance"]) for it in rows if it["balance"] != "0"}


def p99_ms(waits: list[float]) -> float:
    return round(1000 * sorted(waits)[len(waits) * 99 // 100], 0) if waits else inf


class Load:
    def __init__(self, ledger: Ledger, tellers: list[Path], rate: int, seconds: float) -> None:
        self.ledger, self.due = ledger, balances(ledger)
        self.began, start = time.monotonic() + 3, time.time() + 3
        self.end = self.began + seconds
        self.files = [ledger.folder.with_name(f"part-{it}.csv") for it in range(2 * SHARDS)]
        words = ["bench", "--workload", "scatter", "--rate", rate, "--seconds", seconds]
        words += ["--start-at", start, "--seed", random.randrange(2**32)]
        keyed = ["--keyed", "--wait-for", "credited", "--reads", "0.2,0.2,0.01"]
        keyed += [f"--teller={it}" for it in tellers]
        # Parts are dealt to the shards in turn, so each shard has one of each kind.
        self.generators = []
        for at, file in enumerate(self.files):
            part = ["--part", f"{at + 1}/{len(self.files)}", "--outcomes", file]
            self.generators.append(ledger.begin(*words, *part, *(keyed if at < SHARDS else [])))
        ledger.children += self.generators
        self.payments: list[Payment] = []

    def finish(self) -> Json:
        """Adds the outcomes up, apart from the generator, and compares every balance."""
        codes = list(map(subprocess.Popen.wait, self.generators))
        outcomes: Counter[str] = Counter()
        for file in self.files:
            for row in csv.DictReader(file.read_text().splitlines()):
                outcomes[row["outcome"]] += 1
                self.add(row, is_keyed=file in self.files[:SHARDS])
        sealed = {it: self.ledger.status()[it]["sealed"] for it in range(SHARDS)}
        while any(self.ledger.status()[it]["anchored"] < sealed[it] for it in sealed):
            time.sleep(0.5)
        patience = time.monotonic() + 20  # The last open blocks are yet to be final.
        while (got := balances(self.ledger)) != self.due and time.monotonic() < patience:
            time.sleep(0.5)
        wrong = [it for it in got | self.due if got.get(it) != self.due.get(it)]
        audit = json.loads(self.ledger.insist("audit", "--json"))["ok"]
        return {"outcomes": outcomes, "wrong": wrong[:20], "audit": audit, "codes": codes}

    def add(self, row: dict[str, str], is_keyed: bool) -> None:
        payer, payee, amount = (int(row[it]) for it in ("from", "to", "amount"))
        if row["outcome"] == "credited":
            self.due[payer] -= amount
            self.due[payee] += amount
        columns = (row[it] for it in ("at_us", "acked_us", "credited_us"))
        times = (self.began + int(it) / 1e6 if it else inf for it in columns)
        self.payments.append(Payment(is_keyed, payer % BUCKETS % SHARDS, *times))

    def waits(self, *spans: tuple[float, float]) -> Json:
        """Of the payments that were due in these spans."""
        own = [it for began, ended in spans for it in self.payments if began <= it.due < ended]
        return {
            "payments": len(own),
            "longest_ms": round(1000 * max((it.credited - it.due for it in own), default=inf), 0),
            "keyed_p99_ms": p99_ms([it.credited - it.due for it in own if it.is_keyed]),
            "nonce_p99_ms": p99_ms([it.credited - it.due for it in own if not it.is_keyed]),
            "ack_p99_ms": p99_ms([it.acknowledged - it.due for it in own if not it.is_keyed]),
        }

    def pause_ms(self, began: float, ended: float) -> float:
        """The longest time in which some shard acknowledged no payment by nonce."""
        own = [it for it in self.payments if not it.is_keyed and began < it.acknowledged < ended]
        times = (sorted(it.acknowledged for it in own if it.shard == at) for at in range(SHARDS))
        gaps = (later - it for each in times for it, later in pairwise([began, *each, ended]))
        return round(1000 * max(gaps), 0)
