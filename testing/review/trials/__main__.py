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
from . import (
    conversions,
    credentials,
    lost_decisions,
    lost_entries,
    lost_premises,
    operating,
    overload,
    rebalancing,
    refunds,
    stolen_keys,
    stores,
    surges,
    tokens,
)
from .trial import Trial

MODULES = [operating, overload, rebalancing, refunds, stolen_keys, stores, tokens]
MODULES += [lost_premises, lost_decisions, lost_entries, conversions, surges, credentials]
PARTS = {it.__name__.rpartition(".")[2]: [trial.__name__ for trial in it.TRIALS] for it in MODULES}
TRIALS = {it.__name__: it for module in MODULES for it in module.TRIALS}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m testing.review.trials")
    add = parser.add_argument
    add("trials", nargs="*", help=f"only these files or trials: {', '.join([*PARTS, *TRIALS])}")
    add("--kedge", type=Path, default="target/release/kedge", help="the program under review")
    add("--dir", type=Path, required=True, help="a new folder for the record and the logs")
    flags = parser.parse_args()
    names = [name for it in flags.trials or PARTS for name in PARTS.get(it, [it])]
    if unknown := set(names) - set(TRIALS):
        parser.error(f"no such trial: {', '.join(unknown)}")
    keep()
    enter_namespace()
    (folder := flags.dir.resolve()).mkdir()
    record, has_failed = Record(folder / "record.jsonl"), False
    for name in names:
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
