"""python -m testing.review.wide.soak [EPISODE...]. testing/review/README.md says what it does."""

import argparse
import json
import os
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from contextlib import suppress
from pathlib import Path

from ...api import Record, load
from ...keeper import enter_namespace, keep
from ...keyed import falsify
from ...keyed.tellers import Json, Tellers
from ...ledger import counters, statuses
from ...promises.verdict import print_breaches, print_promises
from ..ledger import WideLedger
from . import judge
from .episodes import FAULT_S, LAP, OTHERS, Episodes
from .load import SHARDS, Load

#: An episode answers for the payments that are due this long before it, and after it has healed.
BEFORE_S, AFTER_S = 2, 6
TRIAL = "[trial]\naccounts = 100000\nbalance = 1000000000\ncustodial = true\n"


class TrialLedger(WideLedger):
    """Settings are the defaults, but disks keep minutes of history, and keys last an hour."""

    def __init__(self, flags: argparse.Namespace) -> None:
        super().__init__(flags.kedge, flags.dir / "ledger")
        self.settings = {
            "proof": {"cpu_ms": flags.proof_ms},
            "block": {"key_window_hours": 1},
            "links": {"added_round_trips_ms": f"[{flags.round_trips}]"},
            "objects": self.store.settings | {"local_blocks": 256, "base_blocks": 1024},
            "store": {"archive_segment_heights": 64, "index_file_heights": 512},
        }
        self.shard_flags = ["--set", "proof.segments=4"]

    def topology(self, committees: list[list[str]]) -> str:
        return super().topology(committees) + TRIAL


class Soak:
    def __init__(self, ledger: TrialLedger, flags: argparse.Namespace) -> None:
        self.ledger, self.flags, self.record = ledger, flags, Record(flags.dir / "record.jsonl")
        self.tellers = Tellers(ledger, self.record)
        self.tellers.open_for_trial_accounts()
        self.episodes = Episodes(ledger, self.tellers.processes, self.record, flags.rate)

    def run(self) -> None:
        threading.Thread(target=self.watch, daemon=True).start()
        for _ in range(self.flags.laps):
            self.lap()
        self.ledger.wait()
        self.episodes.await_store()
        self.record.write("ended")

    def lap(self) -> None:
        names = self.flags.episodes or LAP.split()
        paying = Load(self.ledger, self.tellers.files(), self.flags.rate, 60 * self.flags.minutes)
        stories, calm = [], []
        rested = paying.began + AFTER_S
        for turn, name in enumerate(names):
            due = paying.began + 20 + turn * (paying.end - paying.began - 30) / len(names)
            time.sleep(max(0, max(due, rested) - time.monotonic()))
            if time.monotonic() + FAULT_S + AFTER_S > paying.end:
                print(self.record.write("skipped", name=name))
                continue
            stories.append(self.tell(name))
            calm.append((rested, stories[-1]["began"]))
            rested = stories[-1]["ended"]
        books = paying.finish()
        for it in stories:
            span = it["began"], min(it["ended"], paying.end)
            pause_ms = paying.pause_ms(*(it.pop("pause") or span))
            self.record.write("story", **it, **paying.waits(span), pause_ms=pause_ms)
        waits = paying.waits(*calm, (rested, paying.end))
        print(
            self.record.write("lap", began=paying.began, load=os.getloadavg()[1], **books, **waits)
        )

    def tell(self, name: str) -> Json:
        def leads() -> list[Counter[str]]:
            committees = map(counters, self.ledger.status().values())
            return [Counter({node: it[node]["terms_led"] for node in it}) for it in committees]

        print(time.strftime("%T"), name, flush=True)
        before, began = leads(), time.monotonic() - BEFORE_S
        pause = getattr(self.episodes, name)()
        undone = time.monotonic()
        self.episodes.heal()
        healed_s = time.monotonic() - undone
        elections = max((it - old).total() for it, old in zip(leads(), before, strict=True))
        span = {
            "began": began,
            "ended": time.monotonic() + AFTER_S,
            "pause": pause,
            "healed_s": healed_s,
        }
        return {"name": name, "elections": elections, "load": os.getloadavg()[0], **span}

    def watch(self) -> None:
        while True:
            sizes: dict[str, Json] = {"memory": {}, "disk": {}, "index": {}, "budget": {}}
            sick = []
            for committee in self.ledger.status().values():
                sick += [
                    it["node"]
                    for it in statuses(committee).values()
                    if it["readiness"] != "healthy"
                ]
                for node, it in counters(committee).items():
                    sizes["budget"] |= {node: size} if (size := it["process_budget_bytes"]) else {}
            for name, pid in (self.ledger.pids | self.tellers.processes.pids).items():
                with suppress(OSError):
                    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                    sizes["memory"][name] = pages * os.sysconf("SC_PAGE_SIZE")
            for node in self.ledger.argv:
                for kind, pattern in (("disk", "*"), ("index", "index-*")):
                    with suppress(OSError):
                        files = self.ledger.data(node).glob(pattern)
                        sizes[kind][node] = sum(it.stat().st_blocks * 512 for it in files)
            self.record.write("sample", sick=sick, **sizes)
            time.sleep(10)


def pronounce(flags: argparse.Namespace) -> int:
    case = judge.judge(list(map(json.loads, lines := load(flags.dir))))
    print("\n" + subprocess.check_output([flags.kedge, "--version"], text=True), end="")
    judge.print_figures(case)
    print_breaches(case.broken)
    print_promises(case.checks, case.broken, only_checked=True)
    # A lie shows nothing about a promise that is broken without it.
    lies = {lie: it for lie, it in judge.LIES.items() if it not in case.broken}
    are_caught = falsify.all_are_caught(lines, falsify.Copy, judge.judge, lies, may_be_short=True)
    is_whole = case.calls["ended"] and not case.calls["skipped"]
    return 1 if case.broken else 0 if are_caught and is_whole else 2


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m testing.review.wide.soak")
    add, known = parser.add_argument, LAP.split() + OTHERS
    add("episodes", nargs="*", help=f"only these in each lap: {', '.join(known)}")
    add("--kedge", type=Path, default="target/release/kedge", help="the program under review")
    add("--dir", type=Path, required=True, help="a new folder for the record and the logs")
    add("--laps", type=int, default=6, help="levels are judged from four laps on")
    add("--minutes", type=float, default=10, help="of each lap")
    add("--rate", type=int, default=1000, help="payments a second")
    add("--proof-ms", type=int, default=1000, help="what a block's proof costs")
    add("--round-trips", default="20,60,70", help="between the regions, in milliseconds")
    add("--judge", action="store_true", help="only judge the laps that --dir has so far")
    flags = parser.parse_args()
    flags.kedge, flags.dir = flags.kedge.resolve(), flags.dir.resolve()
    if unknown := set(flags.episodes) - set(known):
        parser.error(f"no such episode: {', '.join(unknown)}")
    if not flags.judge:
        keep()
        enter_namespace()
        flags.dir.mkdir()
        ledger = TrialLedger(flags)
        try:
            ledger.open(SHARDS)
            Soak(ledger, flags).run()
        except (OSError, RuntimeError):
            traceback.print_exc()
        finally:
            ledger.close()
    return pronounce(flags)


if __name__ == "__main__":
    sys.exit(main())
