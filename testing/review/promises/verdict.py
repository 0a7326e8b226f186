"""Judges a run's records, and prints a line for each promise."""

import gc
import json
import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path
from textwrap import shorten

from ..api import load
from . import falsify
from .judge import Judge
from .stage import APART

ROOT = Path(__file__).parents[3]


def verify_evidence(kedge, folder, entries):
    answers = [it for it in entries if it["call"] == "evidence" and it["outcome"] == "answered"]
    for it in answers[:: len(answers) // 100 + 1]:
        (folder / "evidence").write_bytes(bytes.fromhex(it["reply"]["evidence"]))
        words = ["verify", folder / "evidence", "--genesis", folder / "ledger/operator/genesis.bin"]
        done = subprocess.run([kedge, *words, "--json"], capture_output=True)
        it["verified"] = done.returncode in (0, 3, 5) and json.loads(done.stdout)


def print_counts(judge):
    calls = judge.calls
    kinds = Counter(it["kind"] for page in calls["feed"] for it in page["records"])
    print("stories:", *(it["name"] for it in calls["story"]))
    print("attempts:", dict(Counter(it["outcome"] for it in judge.attempts)))
    print("users' payments:", dict(Counter(it["client"] for it in calls["belief"])))
    print("books:", dict(kinds))
    if judge.delays:
        print("longest credits while proofs lagged, by thirds, in s:", judge.delays)


def print_machine(judge):
    """The worst of the whole run, and of each story in which something was late or broken."""
    calls = judge.calls
    troubled = {it[1] for found in judge.broken.values() for it in found}
    troubled |= {judge.story(it)["name"] for it in calls["late"]}
    for name in [None, *sorted(troubled)]:
        if notes := [it for it in calls["machine"] if name in (None, judge.story(it)["name"])]:
            load, late = (max(it[key] for it in notes) for key in ("load", "late_s"))
            where = f"in {name}" if name else "on that ledger"
            print(f"  {where}: load average up to {load:.0f}, the check up to {late:.1f} s late")


def print_breaches(broken):
    kinds = defaultdict(lambda: defaultdict(list))
    for key, found in broken.items():
        for what, story, got in found:
            kinds[what][key].append((story, got))
    for what, found in kinds.items():
        cases = max(found.values(), key=len)
        print(f"\n{what}\n  breaks {' '.join(sorted(found, key=number))}")
        print(f"  in {dict(Counter(it[0] for it in cases))}\n  first: {str(cases[0][1])[:1500]}")


def listed_promises():
    listed = (ROOT / "testing/review/promises.md").read_text()
    return dict(re.findall(r"^\| ([BD]\d+) \| (.*?) \|", listed, re.M))


def print_promises(checks, broken, only_checked=False):
    texts = listed_promises()
    print()
    for key in sorted(checks if only_checked else {*texts, *checks}, key=number):
        result = f"BROKEN {len(broken[key])} of" if key in broken else "held"
        result = f"{result} {checks[key]}" if checks[key] else "not checked here"
        print(f"{key:4} {result:22} {shorten(texts[key], 90, placeholder=' …')}")


def number(key):
    return key[0], int(key[1:])


def pronounce(flags):
    """The exit code: 1 if a promise is broken, 2 if the run was at fault, and otherwise 0."""
    gc.disable()  # A record is millions of small objects.
    checks, broken, is_fit = Counter(), defaultdict(list), True
    for folder in sorted(it for it in flags.dir.iterdir() if it.is_dir()):
        entries = [json.loads(it) for it in load(folder)]
        verify_evidence(flags.kedge, folder, entries)
        judge = Judge(entries).run()
        checks, calls = checks + judge.checks, judge.calls
        for key, found in judge.broken.items():
            broken[key] += [(what, folder.name if folder.name in APART else story, got)
                            for what, story, got in found]  # fmt: skip
        for it in calls["flaw"][:2]:
            print(f"THE DRIVER FAILED, {len(calls['flaw'])} times:", it["text"])
        for it in calls["overtaken"]:
            miss = it["miss"]
            print(f"NO ANSWER WAS JUDGED: the copy of shard {miss['shard']}'s feed ends at {miss['cursor']},",
                  f"and it keeps only {miss['reply']['from']} to block {it['newest']}")  # fmt: skip
        is_fit &= bool(calls["closed"]) and not calls["flaw"]
        if late := Counter(f"{it['limit']} s in {judge.story(it)['name']}" for it in calls["late"]):
            print("OVER THE LIMIT, so no promise about time is shown:", dict(late))
            is_fit &= flags.quick
        if folder.name in APART:
            print("on a ledger of its own:", folder.name)
        else:
            print_counts(judge)
            if calls["closed"] and not flags.no_falsify:
                is_fit &= falsify.all_are_caught(entries, judge)
        print_machine(judge)
    print_breaches(broken)
    print_promises(checks, broken)
    return 1 if broken else 0 if is_fit else 2
