"""The ledger, the flags and the record of a check that tells these stories."""

import argparse
import shutil
import tempfile
import traceback
from collections.abc import Callable, Collection
from pathlib import Path

from ..api import Record
from ..keeper import enter_namespace, keep
from ..trials.stores import store
from ..trials.trial import Trial
from .healing import AFTER_MS

Exercise = Callable[[Trial, argparse.Namespace], None]


def parser(name: str, stories: Collection[str], shards: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"python -m testing.review.{name}")
    add = parser.add_argument
    add("stories", nargs="*", help=f"only these, in this order: {', '.join(stories)}")
    add("--kedge", type=Path, default="target/release/kedge", help="the program under review")
    add("--dir", type=Path, help="the record's folder, which is then kept")
    add("--http2", action="store_true", help="call two of the tellers over HTTP/2, through HAProxy")
    add("--rate", type=int, default=100, help="other payments a second; 4,000 make leaders busy")
    add("--debts", action="store_true", help="let the ledger lend")
    add("--frugal", action="store_true", help="have tellers save frames, as among many shards")
    add("--shards", type=int, default=shards, help="two or more")
    add("--judge", action="store_true", help="only judge the record that is in --dir")
    return parser


def tell(trial: Trial, name: str, story: Callable[[Trial], None]) -> None:
    print(name, flush=True)
    try:
        story(trial)
    except (OSError, RuntimeError):
        traceback.print_exc()  # The callers may take minutes to give up.
        raise
    trial.record.write("story", name=name)


def run(flags: argparse.Namespace, exercise: Exercise) -> None:
    trial = Trial(flags.kedge.resolve(), flags.dir / "run", Record(flags.dir / "record.jsonl"))
    settings = {"objects": store(trial) | {"local_blocks": 4096}, "block": {"interval_ms": 250}}
    try:
        with trial.running(flags.shards, 1000, "", heal={"after_ms": AFTER_MS}, **settings):
            if flags.debts:
                trial.ledger.insist("allow-debts")
                trial.tellers.rights.append("--credit")
            if flags.frugal:
                trial.tellers.settings = "frames_per_second = 300\n"
            trial.tellers.open_for_trial_accounts()
            if flags.http2:
                trial.tellers.use_http2()
            exercise(trial, flags)
    finally:
        for log in trial.folder.glob("*/logs/*"):
            panics = [it for it in log.read_text(errors="replace").split("\n") if "panicked" in it]
            trial.record.expect(not panics, "B17", f"{log.name} tells of a panic", panics[:3])


def main(
    parser: argparse.ArgumentParser,
    stories: Collection[str],
    exercise: Exercise,
    pronounce: Callable[[Path], int],
) -> int:
    flags = parser.parse_args()
    if unknown := set(flags.stories) - set(stories):
        parser.error(f"no such story: {', '.join(unknown)}")
    if flags.judge:
        return pronounce(flags.dir)
    keep()
    enter_namespace()
    is_kept, has_failed = bool(flags.dir), False
    flags.dir = (flags.dir or Path(tempfile.mkdtemp(prefix="kedge-review-"))).resolve()
    print(f"The record and the logs are in {flags.dir}, and are kept if anything is wrong.")
    try:
        run(flags, exercise)
    except (OSError, RuntimeError):
        traceback.print_exc()
        has_failed = True
    if (code := pronounce(flags.dir) or 2 * has_failed) == 0 and not is_kept:
        shutil.rmtree(flags.dir)
    return code
