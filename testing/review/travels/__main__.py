"""python -m testing.review.travels [STORY...]. README.md says what it does."""

import argparse
import json
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..api import load
from ..keyed.falsify import all_are_caught
from ..promises.verdict import print_breaches, print_promises
from ..statuses import running, stories
from ..statuses.stories import crowd
from ..trials.trial import Trial
from .callers import Callers
from .falsify import LIES, Forgery
from .judge import judge
from .restores import backup, check_restore

STORIES = stories.STORIES | {"backup": backup}
WHOLE = [*STORIES, "moves", "rebuild", "backup", "rebuild", "calm"]


def exercise(trial: Trial, flags: argparse.Namespace) -> None:
    callers = Callers(trial.tellers, flags.debts)
    trial.movers = list(map(int, callers.terms))
    background = trial.bench(*crowd(trial, flags.rate, 600))

    def audit() -> None:
        done = trial.ledger.cli("audit")
        trial.record.expect(done.returncode == 0, "B7", "the audit failed", done.stderr)

    with ThreadPoolExecutor(len(jobs := callers.jobs())) as threads:
        started = list(map(threads.submit, jobs))
        try:
            for name in flags.stories or WHOLE:
                running.tell(trial, name, STORIES[name])
                audit()
        finally:
            callers.over.set()
        for it in started:
            it.result()
    background.kill()
    callers.close_books()
    audit()
    trial.tellers.processes.close()
    trial.ledger.close()
    for saved in sorted(trial.folder.glob("backup-*")):
        check_restore(trial, saved)


def pronounce(folder: Path) -> int:
    """1 if a promise is broken, 2 if the run or the judge was at fault, and otherwise 0."""
    lines = load(folder)
    case = judge(list(map(json.loads, lines)))
    ends = (it["reply"] for it in case.calls["last word"] if it["code"] == 200)
    print(
        dict(
            Counter(
                f"{it.get('kind')} {it.get('reason', it['status'])}" for it in ends
            ).most_common()
        )
    )
    print_breaches(case.broken)
    print_promises(case.checks, case.broken, only_checked=True)
    if case.broken:
        return 1
    return 0 if case.calls["events"] and all_are_caught(lines, Forgery, judge, LIES, False) else 2


if __name__ == "__main__":
    parser = running.parser("travels", STORIES, shards=3)
    sys.exit(running.main(parser, STORIES, exercise, pronounce))
