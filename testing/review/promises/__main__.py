"""Runs twenty real nodes under load and faults, and holds what clients were told against
testing/review/promises.md.

It exits 1 if a promise is broken, 2 if the run itself was at fault, and otherwise 0.
testing/review/README.md says what it needs.
"""

import argparse
import io
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import redirect_stdout
from pathlib import Path

from ..keeper import keep
from .load import Load
from .run import record
from .stage import APART, HALVES, STORIES
from .timing import at_once
from .users import Users
from .verdict import ROOT, pronounce

#: The stories of `--quick`, which cut no link.
QUICK = ["kills", "leaders_lose_their_majorities", "odd_input", "silent_payees", "unknown_fields"]
#: With `--quick`, a slow machine must not pass for a ledger that hangs.
QUICK_PATIENCE = 10
ENDINGS = ["every promise that was checked held", "a promise is BROKEN", "the run itself FAILED"]


def parse():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="python -m testing.review.promises", description=__doc__)
    add = parser.add_argument
    add("stories", nargs="*", help="tell only these, in this order")
    add("--half", choices=HALVES, help="tell only its stories; the two can run side by side")
    add("--list", action="store_true", help="name the stories")
    add("--kedge", type=path, default="target/release/kedge", help="the program under review")
    add("--save", action="store_true", help="write the result to journal/runs/results/promises-COMMIT.txt")
    add("--quick", action="store_true", help="a few stories under `kedge dev`, with no namespaces")
    add("--patience", type=int, help="go on past a limit on time, up to this many times it")
    add("--storm", type=float, default=30, help="how many seconds that story lasts")
    add("--set", action="append", default=[], metavar="TABLE.NAME=VALUE", help="a node's setting")
    add("--dir", type=path, help="keep the record and the logs here")
    add("--judge", type=path, metavar="FOLDER", help="only judge a record that was kept")
    add("--no-falsify", action="store_true", help="do not try lies on the judge")
    add("--no-rust", action="store_true", help="leave out the users of the Rust wallet")
    add("--part", help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if unknown := set(flags.stories) - set(STORIES):
        parser.error(f"--list has no such stories: {' '.join(unknown)}")
    if chosen := flags.stories or QUICK * flags.quick:
        flags.rounds = {"loaded": chosen}
    else:
        flags.rounds = {it: HALVES[it] for it in HALVES if flags.half in (None, it)}
    flags.stories = [it for names in flags.rounds.values() for it in names]
    flags.patience = flags.patience or (QUICK_PATIENCE if flags.quick else 1)
    flags.wallet = None if flags.no_rust else flags.kedge.parent / "examples/obedient_wallet"
    needs = [flags.kedge, *[flags.wallet] * (not flags.no_rust)]
    needs += (
        []
        if flags.quick
        else [flags.kedge.with_name("kedge-lab"), "unshare", "nsenter", "ip", "tc", "cc"]
    )
    if not (flags.list or flags.judge or flags.part):
        if missing := [str(it) for it in needs if not shutil.which(it)]:
            parser.error(f"it cannot find {', '.join(missing)}; see testing/review/README.md")
    return flags


def save(flags, verdict, seconds):
    """The result is named for the commit that the program was built from."""
    version = subprocess.check_output([flags.kedge, "--version"], text=True).strip()
    commit = version.rpartition("(")[2].rstrip(")")
    options = [f"--patience {flags.patience}", f"--storm {flags.storm:g}"]
    options += [f"--set {it}" for it in flags.set]
    options += [f"--half {flags.half}"] * bool(flags.half)
    options += ["--quick"] * flags.quick + ["--no-rust"] * flags.no_rust
    head = f"{version}\npython -m testing.review.promises {' '.join(options)}\n"
    head += f"{seconds / 60:.0f} minutes on {len(os.sched_getaffinity(0))} cores, "
    head += f"whose load average was {os.getloadavg()[1]:.0f}\n\n"
    path = ROOT / f"journal/runs/results/promises-{commit}.txt"
    text = head + verdict.replace(str(flags.dir), "RECORD").replace(f"{ROOT}/", "")
    # Each run is added, so that a later one cannot hide a failure.
    with path.open("a") as file:
        file.write("\n\n" * (file.tell() > 0) + text)
    print(f"The result is in {path.relative_to(ROOT)}.")


def run(flags):
    keep()
    if not flags.quick and "REVIEW_NAMESPACE" not in os.environ:
        os.environ["REVIEW_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *sys.orig_argv])
    began, is_kept = time.monotonic(), bool(flags.dir)
    flags.dir = flags.dir or Path(tempfile.mkdtemp(prefix="kedge-promises-"))
    flags.dir.mkdir(exist_ok=True)
    print(f"The record and the logs are in {flags.dir}, and are kept if anything is wrong.")
    for name, stories in flags.rounds.items():
        if loaded := [it for it in stories if it not in APART]:
            record(flags, flags.dir / name, loaded)
        if apart := APART & set(stories):
            at_once(lambda it: record(flags, flags.dir / it, [it]), apart)
    with redirect_stdout(io.StringIO()) as verdict:
        code = pronounce(flags)
        print(f"\n{ENDINGS[code]}")
    print(verdict.getvalue(), end="")
    if flags.save:
        save(flags, verdict.getvalue(), time.monotonic() - began)
    if not code and not is_kept:
        shutil.rmtree(flags.dir)
    return code


def main():
    flags = parse()
    if flags.list:
        print(*flags.stories, sep="\n")
    elif flags.part == "users":
        Users(flags.kedge, flags.dir, flags.wallet).run()
    elif flags.part:
        Load(flags.kedge, flags.dir).run(flags.part == "load")
    elif flags.judge:
        flags.dir = flags.judge
        return pronounce(flags)
    else:
        return run(flags)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
