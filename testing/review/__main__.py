"""python -m testing.review [run|record|check]. README.md says what each does."""

import argparse
import gc
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from pathlib import Path

from . import disks, doctor, forger, losses, provers, report, runbook, seats, subjects
from .api import Api, Record, load, until
from .attacks import Attacks
from .checker import Checker
from .clients import Clients
from .evidence import Verifier
from .faults import Faults
from .historians import Historians
from .keeper import keep
from .ledger import DevLedger, NetworkedLedger, SeparateLedger
from .moves import Moves

#: Blocks that a pruned ledger keeps: twenty seconds of them or more, so its feeds can be saved.
RETENTION = 80
#: Pruning would hide what the first looks at, and the third's machines have folders of their own.
LEDGERS = ["first", "pruned", "losses"]


def record(flags):
    api = Api(flags.cluster, Record(flags.dir / "clients.jsonl"))
    (Historians if flags.pruned else Clients)(api, flags.kedge, flags.dir, flags.crowd).run()
    return True


def check(flags, floors=None):
    gc.set_threshold(10**6)  # A record is millions of small objects.
    lines, verify = load(flags.dir), Verifier(flags.kedge, flags.genesis)
    checker = Checker([json.loads(it) for it in lines], verify).run()
    for it in checker.violations[:20]:
        print("VIOLATION", str(it)[:1500])
    for name, value in (counts := report.summary(checker)).items():
        print(f"{name}: {json.dumps(value, sort_keys=True)}")
    if missing := report.missing(counts, floors or {}):
        print("NOT TRIED, so this run is too short to count:", *missing, sep="\n  ")
    is_sound = not checker.violations and not missing
    return is_sound and (not flags.doctor or doctor.all_are_caught(lines, verify))


def torment(flags, faults):
    """Rounds of faults for as long as was asked, with each of the rarer events between them."""
    ledger, backup, moves = faults.ledger, flags.dir / "backup", Moves(faults, flags.crowd)

    def grow():
        faults.note("grow")
        ledger.grow(3)
        faults.api.reload()
        # Until the rebalance, the new shard has nothing else to do.
        moves.back_and_forth(2, 4 if flags.pruned else 8)
        with ThreadPoolExecutor(1) as thread:
            rebalance = thread.submit(ledger.insist, "rebalance")
            faults.round()
            rebalance.result()

    def relocate():
        for committee in ("main", 1):
            node = ledger.status()[committee]["leader"] or ledger.members(committee)[0]
            faults.note("relocate", node)
            ledger.relocate(node)
            faults.api.reload()
            faults.heal()

    def restore():
        faults.note("backup and restore")
        subjects.restore(
            faults, backup, json.loads(ledger.insist("backup", backup, "--json"))["height"]
        )

    events = [lambda: faults.outage(random.randrange(2)), lambda: faults.outage("main")]
    if flags.pruned:
        runbook.retain(faults, RETENTION)
        events = [events[0], faults.blackout, *([] if flags.dev else [grow, restore])]
    elif not flags.quick:
        events += [grow, faults.blackout, *([] if flags.dev else [relocate, restore])]
    for event in events:
        end = time.monotonic() + flags.seconds / len(events)
        while time.monotonic() < end:
            faults.round()
        event()
    moves.back_and_forth(1, 1 if flags.quick else 4)
    runbook.three_are_left(faults, random.randrange(2))
    runbook.one_is_gone(faults, random.choice([0, 1, "main"]))
    if not flags.quick:
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(lambda shard: provers.torment(faults, shard, 2), range(2)))
        # This looks at every node, so it waits until neither shard's are being killed.
        faults.heal()
    if not (flags.quick or flags.pruned):
        runbook.three_are_left(faults, "main")
        for committee in (random.randrange(2), "main"):
            runbook.lost_majority(faults, committee)
            # The rounds leave it to chance which kind of committee meets the liars.
            faults.strike(faults.liars, committee, ledger.status()[committee])
            faults.heal()
            runbook.drain(faults, committee)
            if not flags.dev:
                with faults.operating():
                    disks.gone_back(faults, committee, is_empty=True)
                    disks.gone_back(faults, committee, is_empty=False)
                    for story in (seats.three_go_on, seats.old_excuses, seats.the_price):
                        story(faults, committee)
                disks.full(faults, committee)


def exercise(flags, ledger):
    api = Api(ledger.cluster_file, Record(flags.dir / "faults.jsonl"))
    faults, over = Faults(ledger, api, flags.seed), threading.Event()
    command = [sys.executable, "-m", __package__, "record", "--kedge", flags.kedge, "--dir", flags.dir]
    command += ["--crowd", str(flags.crowd), *(["--pruned"] if flags.pruned else [])]
    payouts = subjects.one_payout_file if flags.pruned else subjects.payout_files
    recorder = subprocess.Popen([*command, "--cluster", ledger.cluster_file])
    ledger.children.append(recorder)
    until((flags.dir / "started").exists, "the clients")
    others = [subjects.python_client, subjects.identical_commands, payouts]
    others += [forger.forge] if flags.losses else []
    with ThreadPoolExecutor(len(others)) as threads:
        shipped = [threads.submit(it, ledger, api.record, over) for it in others]
        try:
            if flags.first:
                attacks = Attacks(faults)
                attacks.run(forgeries=30 if flags.quick else 2000)
                if not flags.quick:
                    attacks.crowd_of_readers()
            if flags.losses:
                losses.torment(faults, flags.rounds)
            else:
                torment(flags, faults)
        finally:
            over.set()
        for it in shipped:
            it.result()
    (flags.dir / "stop").touch()
    faults.record.expect(recorder.wait() == 0, "heals", "the clients must finish")
    faults.heal()
    for log in (ledger.folder / "logs").iterdir():
        found = [it for it in log.open(errors="replace") if "panicked" in it]
        faults.record.expect(not found, "heals", f"{log.name} must tell of no panic", found[:3])


def run(flags):
    keep()
    flags.dev, flags.doctor = flags.dev or flags.quick, flags.doctor or flags.quick
    if not flags.dev and "REVIEW_NAMESPACE" not in os.environ:
        os.environ["REVIEW_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", *sys.orig_argv])
    flags.first = flags.first or flags.quick
    chosen = [it for it in LEDGERS if getattr(flags, it)] or LEDGERS[: 2 if flags.dev else 3]
    is_sound = True
    for name in chosen:
        own = copy(flags)
        vars(own).update({it: it == name for it in LEDGERS})
        if flags.dir and name != chosen[0]:
            own.dir = Path(f"{flags.dir}-{name}")
        is_sound &= run_ledger(own)
    return is_sound


def run_ledger(flags):
    flags.seconds = flags.seconds or (16 if flags.quick else 80 if flags.pruned else 300)
    flags.dir = flags.dir or Path(tempfile.mkdtemp(prefix="kedge-review-"))
    flags.dir.mkdir(exist_ok=True)
    print(f"The record and the logs are in {flags.dir}, and are kept if anything is wrong.")
    print(f"The faults come in the order of --seed {flags.seed}.")
    folder = flags.dir / "ledger"
    kind = SeparateLedger if flags.losses else DevLedger if flags.dev else NetworkedLedger
    ledger = kind(flags.kedge, folder)
    if flags.losses:
        # Orders wait in the gateway for their turn, and links are made only when they are needed.
        ledger.settings["limits"] = ledger.settings["limits"] | {"pending_orders": 1024}
        ledger.settings["links"] = {"standby_shards": 0, "idle_ms": 1000}
    if flags.pruned:
        ledger.settings["store"], flags.doctor = {"archive_segment_heights": 8}, False
        ledger.settings["proof"] = ledger.settings["proof"] | {"segments": 1}
    try:
        ledger.open(2)
        exercise(flags, ledger)
    finally:
        ledger.close()
    flags.genesis = ledger.genesis
    floors = {} if flags.quick else report.PRUNED_FLOORS if flags.pruned else report.FLOORS
    floors = report.LOSSES_FLOORS if flags.losses else floors
    if (is_sound := check(flags, floors)) and not flags.keep:
        shutil.rmtree(flags.dir)
    return is_sound


def main():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="python -m testing.review")
    add = parser.add_argument
    add("task", nargs="?", default="run", choices=["run", "record", "check"])
    add("--kedge", type=path, default="target/release/kedge", help="the program under review")
    add("--dir", type=path, help="the record's folder")
    add("--seconds", type=float, help="run: how long the rounds of faults go on")
    add("--seed", type=int, default=random.randrange(10**6), help="run: the order of the faults")
    add("--dev", action="store_true", help="run: under `kedge dev`, with no namespaces or cuts")
    add("--quick", action="store_true", help="run: a short --dev --doctor, with no growth")
    add("--first", action="store_true", help="run: only the first ledger")
    add("--pruned", action="store_true", help="run, record: only the ledger with a retention")
    add("--losses", action="store_true", help="run: only the ledger that loses machines")
    add("--rounds", type=int, default=1, help="run: how often that ledger's stories are told")
    add("--crowd", type=int, help="run, record: how many accounts the large bucket has")
    add("--keep", action="store_true", help="run: keep the record even if nothing is wrong")
    add("--doctor", action="store_true", help="also falsify the record, to see the checker fail")
    add("--cluster", type=path, help="record: the operator's cluster file, of an unused ledger")
    add("--genesis", type=path, help="check: the ledger's genesis file")
    flags = parser.parse_args()
    if flags.losses and (flags.dev or flags.quick):
        parser.error("--losses needs a network that can be cut")
    flags.crowd = flags.crowd or (10_000 if flags.quick or flags.losses else 70_000)
    is_sound = {"run": run, "record": record, "check": check}[flags.task](flags)
    print(f"{flags.task}: {'ok' if is_sound else 'FAILED'}")
    sys.exit(not is_sound)


if __name__ == "__main__":
    main()
