"""python -m testing.review.statuses [STORY...]. README.md says what it does."""

import argparse
import json
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..api import load
from ..keyed.falsify import all_are_caught
from ..promises.verdict import print_breaches, print_promises
from ..trials.trial import Trial
from . import running
from .bookkeepers import hire
from .judge import LIES, Forgery, judge, outcome_of
from .stories import CLOSED, STORIES, crowd
from .watchers import FAMILIES, WATCHERS, Watchers

WHOLE = [*STORIES, "moves", "rebuild", "calm"]


def exercise(trial: Trial, flags: argparse.Namespace) -> None:
    tellers = trial.tellers
    trial.movers = [it for three in WATCHERS + FAMILIES for it in three]
    watchers, background = Watchers(tellers), trial.bench(*crowd(trial, flags.rate, 600))
    for account in CLOSED:
        watchers.close(account, True)
    bookkeepers = hire(tellers)
    with ThreadPoolExecutor(len(WATCHERS) + len(bookkeepers) + 1) as threads:
        started = [threads.submit(watchers.watch, *it) for it in WATCHERS]
        started += [threads.submit(it.work, watchers.over) for it in bookkeepers]
        started.append(threads.submit(watchers.remember))
        try:
            for name in flags.stories or WHOLE:
                running.tell(trial, name, STORIES[name])
        finally:
            watchers.over.set()
        for it in started:
            it.result()
    background.kill()
    watchers.close_books()
    for bookkeeper in bookkeepers:
        bookkeeper.close_books()
    audit = trial.ledger.cli("audit")
    trial.record.expect(audit.returncode == 0, "B7", "the audit failed", audit.stderr)


def pronounce(folder: Path) -> int:
    """1 if a promise is broken, 2 if the run or the judge was at fault, and otherwise 0."""
    lines = load(folder)
    case = judge(list(map(json.loads, lines)))
    for call in ("transfer", "read key", "last word"):
        kinds = (f"{it['code']} {outcome_of(it).get('status', '')}" for it in case.calls[call])
        print(f"{call}:", dict(Counter(kinds).most_common()))
    print_breaches(case.broken)
    print_promises(case.checks, case.broken, only_checked=True)
    if case.broken:
        return 1
    is_whole = case.calls["last balance"]
    return 0 if is_whole and all_are_caught(lines, Forgery, judge, LIES, may_be_short=False) else 2


if __name__ == "__main__":
    sys.exit(running.main(running.parser("statuses", STORIES, 2), STORIES, exercise, pronounce))
