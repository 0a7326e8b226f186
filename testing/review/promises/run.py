"""Runs one ledger: its nodes, its callers and its stories. All that happens goes into a record."""

import json
import os
import re
import subprocess
import sys
import threading
import time
import traceback

from ..api import Api, Record
from ..ledger import DevLedger, SeparateLedger, statuses
from .callers import Callers
from .cast import SHARDS
from .commands import Commands
from .doubts import Doubts
from .forgeries import Forgeries
from .holdouts import Holdouts
from .intruders import Intruders
from .judge import CLIENTS
from .liars import Liars
from .operations import Operations
from .restores import Restores
from .stage import APART, HEALS_S, Stuck
from .trials import Trials

#: Small, so that a light load makes checkpoints and archive files, fills channels, and copies ahead.
SETTINGS = {
    "proof": {"cpu_ms": 30, "segments": 4},
    "block": {"interval_ms": 250},
    "disk": {"checkpoint_log_bytes": 262144},
    "store": {"archive_segment_heights": 32},
    "limits": {"channel_receipts": 2000, "uncopied_accounts": 4096, "transfer_proof_ms": 2000},
}
#: Ledgers take their subnets one at a time.
BUILDING = threading.Lock()


class Loaded(Commands, Callers, Doubts, Forgeries, Holdouts, Intruders, Operations):
    pass


class Unloaded(Liars, Restores, Trials):
    pass


def watch_the_machine(record, over):
    """So that a starved machine can be told from a hang. `late_s` is how long this overslept."""
    while (began := time.monotonic()) and not over.wait(1):
        record.write("machine", load=os.getloadavg()[0], late_s=time.monotonic() - began - 1)


def close_books(stories):
    ledger, scribe, api, last = stories.ledger, stories.scribe, stories.api, {}

    def is_at_rest():
        done = ledger.cli("audit", "--json")
        last["audit"] = done.stdout or done.stderr
        last["has_landed"] = done.stdout and json.loads(done.stdout)["in_flight"] == "0"
        return last["has_landed"] and scribe.catch_up()

    is_closed = stories.within(
        HEALS_S, lambda: is_at_rest() and time.sleep(1) is None and is_at_rest()
    )
    got = f"{last['audit']}\n{stories.report()}"
    if not is_closed and last["has_landed"] and scribe.overtaken:
        # Lost blocks are refused as pruned too. The judge tells which these were.
        for shard, miss in scribe.overtaken.items():
            api.record.write("overtaken", miss=miss, newest=ledger.status()[shard]["anchored"])
    elif not is_closed and last["has_landed"]:
        stories.expect("B15 B17", False, "the feeds could not be read to a final end", got)
    elif stories.expect("B15 B17", is_closed, "money was still in flight at the end", got):
        rows = [list(map(int, it.split(",")[:3])) for it in ledger.insist("export").split()[1:]]
        api.record.write("export", rows=rows)
        scribe.save_books(compare=True)
        api.record.write("closed", supply=int(api.read(None, "/ledger")["supply"]))
    for status in ledger.status().values():
        for node, it in statuses(status).items():
            stories.expect("B17", not it["alarms"], "an alarm stands", [node, it["alarms"]])


def look_at_logs(stories):
    for log in (stories.ledger.folder / "logs").iterdir():
        found = re.findall(r".*panicked.*\n?.*", log.read_text(errors="replace"))
        stories.expect("B17", not found, "a node panicked", [log.stem, found[:1]])


def tamper(stories):
    """No real node can be made to lie, so this promise is left to the project's own forger."""
    lab, seed = stories.ledger.kedge.with_name("kedge-lab"), str(int(time.time()))
    words = [lab, "tamper", "--cases", "2000", "--seed", seed, "--json"]
    done = subprocess.run(words, capture_output=True, text=True)
    is_sound = not done.returncode and json.loads(done.stdout)["accepted"] == 0
    stories.expect("B13", is_sound, "`kedge-lab tamper` failed", [words[1:], done.stderr[-500:]])


def new_ledger(flags, folder):
    if flags.quick:
        ledger = DevLedger(flags.kedge, folder)
    else:
        with BUILDING:
            ledger = SeparateLedger(flags.kedge, folder)
        ledger.hosts["clients"] = f"{ledger.subnet}.254"
    ledger.settings = {table: dict(it) for table, it in SETTINGS.items()}
    for table, name, value in (re.split("[.=]", it, maxsplit=2) for it in flags.set):
        ledger.settings.setdefault(table, {})[name] = value
    return ledger


def start_callers(stories, part):
    """Each part has a process of its own, so that it has an interpreter to itself."""
    flags, folder = stories.flags, stories.folder
    command = [sys.executable, "-m", __package__, "--part", part, "--dir", folder]
    command += ["--kedge", flags.kedge, *["--no-rust"] * flags.no_rust]
    stories.ledger.children.append(callers := subprocess.Popen(command))
    if not stories.within(60, (folder / "started").exists):
        raise RuntimeError("the accounts were not opened")
    return callers


def see_each_client_pay(stories):
    """A client that always fails misleads nobody, and must not pass for one that works."""
    clients = set(CLIENTS) - ({"rust"} if stories.flags.no_rust else set())

    def idle():
        return [it for it in clients if not (stories.folder / f"paid-{it}").exists()]

    stories.within(HEALS_S, lambda: not idle())
    for it in idle():
        stories.expect(CLIENTS[it], False, f"{it}: no payment was ever made")


def tell(stories, names, is_loaded):
    over, folder = threading.Event(), stories.folder
    parts = ["load", "users"] if is_loaded else ["accounts"]
    callers = [start_callers(stories, it) for it in parts]
    if is_loaded:
        for it in (stories.scribe.run, *[stories.operate] * 3):
            stories.visitors.append(threading.Thread(target=it, args=[over], daemon=True))
            stories.visitors[-1].start()
    try:
        for name in names:
            (folder / "watch").write_text("")
            stories.tell(name)
        stories.ids = ""
        if is_loaded:
            see_each_client_pay(stories)
    except Stuck:
        print("   The ledger cannot be brought back, so its other stories are left out.")
    over.set()
    (folder / "stop").touch()
    stories.ids = ""

    def all_have_ended():
        is_calling = any(it.poll() is None for it in callers)
        return not is_calling and not any(it.is_alive() for it in stories.visitors)

    is_over = stories.within(HEALS_S, all_have_ended)
    stories.expect("D2 B17", is_over, "some client never got a definite answer")
    if any(it.returncode for it in callers):
        stories.record.write("flaw", text="a process of callers failed")


def record(flags, folder, names):
    """One ledger, and its stories. One that is told apart makes its own payments."""
    is_loaded = names[0] not in APART
    folder.mkdir()
    ledger, over = new_ledger(flags, folder / "ledger"), threading.Event()
    notes = Record(folder / "machine.jsonl")
    threading.Thread(target=watch_the_machine, args=[notes, over], daemon=True).start()
    try:
        ledger.open(len(SHARDS))
        api = Api(ledger.cluster_file, Record(folder / "faults.jsonl"))
        stories = (Loaded if is_loaded else Unloaded)(ledger, folder, api, flags)
        tell(stories, names, is_loaded)
        close_books(stories)
        look_at_logs(stories)
        if is_loaded and not flags.quick:
            tamper(stories)
    except Exception:  # The verdict says so, and the other ledgers are still run and judged.
        Record(folder / "flaws.jsonl").write("flaw", text=traceback.format_exc())
    finally:
        over.set()
        ledger.close()
