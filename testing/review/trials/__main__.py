"""python -m testing.review.trials [TRIAL...]. testing/review/README.md says what it does."""

import argparse
import json
import shutil
import sys
import traceback
from pathlib import Path

from ..api import Record, load
from ..keeper import enter_namespace, keep
from ..keyed.judge import judge
from ..promises.verdict import print_promises
from . import operating, overload, rebalancing, refunds, stolen_keys, stores, tokens
from .trial import Trial

PARTS = [operating.TRIALS, overload.TRIALS, rebalancing.TRIALS, refunds.TRIALS]
PARTS += [stolen_keys.TRIALS, stores.TRIALS, tokens.TRIALS]
TRIALS = {it.__name__: it for part in PARTS for it in part}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m testing.review.trials")
    add = parser.add_argument
    add("trials", nargs="*", help=f"only these: {', '.join(TRIALS)}")
    add("--kedge", type=Path, default="target/release/kedge", help="the program under review")
    add("--dir", type=Path, required=True, help="a new folder for the record and the logs")
    flags = parser.parse_args()
    if unknown := set(flags.trials) - set(TRIALS):
        parser.error(f"no such trial: {', '.join(unknown)}")
    keep()
    enter_namespace()
    (folder := flags.dir.resolve()).mkdir()
    record, has_failed = Record(folder / "record.jsonl"), False
    for name in flags.trials or TRIALS:
        print(f"\n{name}", flush=True)
        try:
            TRIALS[name](Trial(flags.kedge.resolve(), folder / name, record))
        except (OSError, RuntimeError):
            traceback.print_exc()
            has_failed = True
        for large in [*folder.glob("*/*/nodes"), *folder.glob("*/backup")]:
            shutil.rmtree(large)
    case = judge(list(map(json.loads, load(folder))))
    print_promises(case.checks, case.broken, only_checked=True)
    return 1 if case.broken else 2 if has_failed else 0


if __name__ == "__main__":
    sys.exit(main())
