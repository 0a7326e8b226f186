"""Runs the checks of testing/review on one build, and adds up their verdicts.

It exits 1 if a promise is broken, 2 if a check failed or a promise was not checked, and otherwise 0.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .promises.verdict import ROOT, listed_promises, number, print_promises

TIMED_EPISODES = """calm leader_is_killed leader_is_paused leader_is_cut_off follower_is_killed
    region_dies survivor_crashes region_is_lossy two_regions_part region_is_congested
    leader_is_slow leader_is_drained fleet_rolls"""
WIDE = "store_fails region_dies region_is_cut_off regions_flap two_regions_part region_is_lossy"
#: Each check's module and arguments. Within a group, the longest come first.
GROUPS = {
    "time": {
        "episodes": f".wide.soak --laps 1 --minutes 8 {TIMED_EPISODES}",
        "switch": ".keyed.rolling {last_release} {kedge}",
        "dear-proofs": ".promises dear_proofs --no-falsify",
        "roll": ".keyed.rolling {last_release} {kedge} --same-level --seconds 80",
        "overloads": ".trials overload surges",
    },
    "hours": {
        "hour": ".wide.soak",
        "no-store": ".wide.soak --laps 1 --minutes 60.6 --rate 100 store_is_down_for_an_hour",
    },
    "answers": {
        "first": " --first",
        "losses": " --losses",
        "keyed": ".keyed --network --http2",
        "first-half": ".promises --half first --patience 3",
        "second-half": ".promises --half second --patience 3",
        "pruned": " --pruned",
        "operating": ".trials operating",
        "rebuild": ".keyed --wide moves old_machines_restart keys_without_indexes teller_is_stopped",
        "regions": f".keyed --wide {WIDE}",
        "waking": ".keyed --wide old_machines_wake",
        "statuses": ".statuses --http2",
        "frugal": ".statuses --frugal --rate 2000",
        "travels": ".travels --http2 --debts",
        "restores": ".trials lost_entries conversions",
        "placing": ".trials rebalancing",
        "liars": ".trials refunds stolen_keys tokens credentials",
        "undoings": ".trials stores lost_premises lost_decisions",
        "upgrade": ".keyed --upgrade-from {first_release} moves",
    },
}
CHECKS = {name: text for group in GROUPS.values() for name, text in group.items()}
VERDICT = re.compile(r"^([BD]\d+) +(?:held|BROKEN (\d+) of) (\d+)", re.MULTILINE)
ENDING = re.compile(r"^exit (\d+) .*", re.MULTILINE)


def run(flags: argparse.Namespace, name: str) -> None:
    """Each run is added to the check's log, so that a later one cannot hide a failure."""
    words = f"testing.review{CHECKS[name]}".split()
    command = [sys.executable, "-u", "-m", *(it.format(**vars(flags)) for it in words)]
    command += [] if "{kedge}" in words else ["--kedge", flags.kedge]
    folder = tempfile.mkdtemp(prefix=f"{name}-", dir=flags.dir)
    began, loads = time.monotonic(), [os.getloadavg()[0]]
    with (flags.dir / f"{name}.log").open("a", buffering=1) as log:
        print("python -m", *words, file=log)
        command += ["--dir", f"{folder}/record"]
        with subprocess.Popen(command, cwd=ROOT, stdout=log, stderr=log) as check:
            while check.poll() is None:
                time.sleep(1)
                loads.append(os.getloadavg()[0])
        ending = f"exit {check.returncode} after {(time.monotonic() - began) / 60:.1f} minutes"
        ending += f", at load averages of {min(loads):.0f} to {max(loads):.0f}"
        print(ending, file=log)
    print(f"{name}: {ending}", flush=True)
    if not check.returncode:
        shutil.rmtree(folder)


def add_up(folder: Path) -> int:
    checks: Counter[str] = Counter()
    broken: defaultdict[str, list[str]] = defaultdict(list)
    codes = []
    for log in sorted(folder.glob("*.log")):
        text = log.read_text(errors="replace")
        endings = list(ENDING.finditer(text))
        codes += [int(it[1]) for it in endings] or [2]
        print(f"{log.stem:12}", "; ".join(it[0] for it in endings) or "has not ended")
        for promise, breaches, count in VERDICT.findall(text):
            checks[promise] += int(count)
            if breaches:
                broken[promise] += [log.stem] * int(breaches)
    print_promises(checks, broken)
    unchecked = [it for it in listed_promises() if not checks[it]]
    print(f"\n{len(+checks) - len(broken)} held, {len(broken)} broken, {len(unchecked)} unchecked")
    for promise in sorted(broken, key=number):
        print(f"{promise} was broken in", *dict.fromkeys(broken[promise]))
    return 1 if broken else 2 if any(codes) or unchecked else 0


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="python -m testing.review.whole", description=__doc__)
    add = parser.add_argument
    add("checks", nargs="*", help=f"any of {', '.join([*GROUPS, *CHECKS])}; none only adds up")
    add("--dir", type=path, required=True, help="for the logs, and the records of what fails")
    add("--kedge", type=path, default="target/release/kedge", help="the program under review")
    add("--first-release", type=path, help="for `upgrade`: a build of 9ce1192c")
    add("--last-release", type=path, help="for `roll` and `switch`: a build of 4a168be5")
    add("--jobs", type=int, default=2, help="how many run at once; each needs 3 to 6 cores")
    flags = parser.parse_args()
    names = [name for it in flags.checks for name in GROUPS.get(it, [it])]
    for name in names:
        if name not in CHECKS:
            parser.error(f"no such check: {name}")
        for build in re.findall(r"{(\w+)}", CHECKS[name]):
            if not vars(flags)[build]:
                parser.error(f"`{name}` needs --{build.replace('_', '-')}")
    flags.dir.mkdir(exist_ok=True)
    with ThreadPoolExecutor(flags.jobs) as threads:
        list(threads.map(partial(run, flags), names))
    return add_up(flags.dir)


if __name__ == "__main__":
    sys.exit(main())
