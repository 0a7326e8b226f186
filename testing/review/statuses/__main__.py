"""python -m testing.review.statuses [STORY...]. README.md says what it does."""

import argparse
import json
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..api import Record, load
from ..keeper import enter_namespace, keep
from ..keyed.falsify import all_are_caught
from ..promises.verdict import print_breaches, print_promises
from ..trials.stores import store
from ..trials.trial import Trial
from .bookkeepers import hire
from .healing import AFTER_MS
from .judge import LIES, Forgery, judge, outcome_of
from .stories import CLOSED, SHARDS, STORIES, crowd
from .watchers import WATCHERS, Watchers

WHOLE = [*STORIES, "moves", "rebuild", "calm"]


def exercise(trial: Trial, flags: argparse.Namespace) -> None:
    (tellers := trial.tellers).open_for_trial_accounts()
    if flags.http2:
        tellers.use_http2()
    watchers, background = Watchers(tellers), trial.bench(*crowd(trial, flags.rate, 600))
    for account in CLOSED:
        watchers.close(account, True)
    bookkeepers = hire(tellers)
    with ThreadPoolExecutor(len(WATCHERS) + len(bookkeepers) + 1) as threads:
        running = [threads.submit(watchers.watch, *it) for it in WATCHERS]
        running += [threads.submit(it.work, watchers.over) for it in bookkeepers]
        running.append(threads.submit(watchers.remember))
        try:
            for name in flags.stories or WHOLE:
                print(name, flush=True)
                STORIES[name](trial)
                trial.record.write("story", name=name)
        except (OSError, RuntimeError):
            traceback.print_exc()  # The watchers may take minutes to give up.
            raise
        finally:
            watchers.over.set()
        for it in running:
            it.result()
    background.kill()
    watchers.close_books()
    for bookkeeper in bookkeepers:
        bookkeeper.close_books()
    audit = trial.ledger.cli("audit")
    trial.record.expect(audit.returncode == 0, "B7", "the audit failed", audit.stderr)


def run(flags: argparse.Namespace) -> None:
    trial = Trial(flags.kedge.resolve(), flags.dir / "run", Record(flags.dir / "record.jsonl"))
    settings = {"objects": store(trial) | {"local_blocks": 4096}, "block": {"interval_ms": 250}}
    try:
        with trial.running(SHARDS, 1000, "", heal={"after_ms": AFTER_MS}, **settings):
            exercise(trial, flags)
    finally:
        for log in trial.folder.glob("*/logs/*"):
            panics = [it for it in log.read_text(errors="replace").split("\n") if "panicked" in it]
            trial.record.expect(not panics, "B17", f"{log.name} tells of a panic", panics[:3])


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


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m testing.review.statuses")
    add = parser.add_argument
    add("stories", nargs="*", help=f"only these, in this order: {', '.join(STORIES)}")
    add("--kedge", type=Path, default="target/release/kedge", help="the program under review")
    add("--dir", type=Path, help="the record's folder, which is then kept")
    add("--http2", action="store_true", help="call two of the tellers over HTTP/2, through HAProxy")
    add("--rate", type=int, default=100, help="other payments a second; 4,000 make leaders busy")
    add("--judge", action="store_true", help="only judge the record that is in --dir")
    flags = parser.parse_args()
    if unknown := set(flags.stories) - set(STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    if flags.judge:
        return pronounce(flags.dir)
    keep()
    enter_namespace()
    is_kept = bool(flags.dir)
    flags.dir = (flags.dir or Path(tempfile.mkdtemp(prefix="kedge-statuses-"))).resolve()
    print(f"The record and the logs are in {flags.dir}, and are kept if anything is wrong.")
    try:
        run(flags)
    except (OSError, RuntimeError):
        traceback.print_exc()
    if (code := pronounce(flags.dir)) == 0 and not is_kept:
        shutil.rmtree(flags.dir)
    return code


if __name__ == "__main__":
    sys.exit(main())
