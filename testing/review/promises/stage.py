"""What every story has: a ledger, the means to hurt it, and the demand that it heals afterwards.

What concerns time is judged here, as it happens. What concerns answers is left to judge.py.
"""

import json
import random
import shutil
import signal
import struct
import subprocess
import time
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import product

from ..api import BROKEN, public
from ..ledger import is_running, statuses
from ..rpc import Rpc
from .cast import CROWD, MOVABLE, PROBES, SHARDS
from .hardware import Hardware
from .scribe import Scribe
from .timing import at_once, within
from .users import Users

COMMITTEES, PAIRS = ["main", *SHARDS], list(product(SHARDS, SHARDS))
#: How long a ledger with a working majority everywhere may take to pay, and to become healthy.
GOES_ON_S, HEALS_S = 25, 40
#: Those that are told in turn under load, and those that each get a ledger with no other load.
STORIES, APART = {}, set()
#: The stories of each half of the check. The halves share no ledger, so they can run side by side.
HALVES = {"first": [], "second": []}


class Stuck(Exception):
    """The ledger cannot be brought back, so no more stories can be told."""


def story(ids, is_apart=False, half="first"):
    """A wrong answer or a hang during the story breaks these promises too."""

    def register(tell):
        STORIES[tell.__name__] = tell, ids
        APART.update([tell.__name__] * is_apart)
        HALVES[half].append(tell.__name__)
        return tell

    return register


second = partial(story, half="second")


def flip(path):
    """One bit, anywhere in the part of the file that is in use."""
    with suppress(FileNotFoundError), path.open("r+b") as file:
        if used := file.read().rstrip(b"\0"):
            file.seek(offset := random.randrange(len(used)))
            file.write(bytes([used[offset] ^ 1 << random.randrange(8)]))


class Stage:
    def __init__(self, ledger, folder, api, flags):
        self.flags = flags
        self.scribe = Scribe(api, partial(self.within, 10))
        self.ledger, self.folder, self.api, self.record = ledger, folder, api, api.record
        self.ids, self.users = "", Users(ledger.kedge, folder, name="visitors")
        self.visitors, self.nonce, self.rpc = [], 0, Rpc(ledger.cluster_file, api.record)
        #: A rebalance needs the buckets to itself, and moves even those of the probes.
        self.is_rebalancing = self.have_probes_moved = False

    def limit(self, seconds):
        """How long to wait for what a machine with cores to spare does in that many seconds."""
        return seconds * self.flags.patience

    def within(self, seconds, attempt):
        if (result := within(seconds, attempt)) or self.flags.patience == 1:
            return result
        self.record.write("late", limit=seconds)
        return within(self.limit(seconds) - seconds, attempt)

    def cli(self, *words, seconds=None):
        """Runs a command, which has that many seconds if they are given."""
        if not seconds:
            return self.ledger.cli(*words)
        began, done = time.monotonic(), self.ledger.cli(*words, "--timeout", self.limit(seconds))
        if self.flags.patience > 1 and time.monotonic() - began > seconds:
            self.record.write("late", limit=seconds)
        return done

    def tell(self, name):
        (tell, self.ids), self.name = STORIES[name], name
        began = time.monotonic()
        print(time.strftime("%T"), name.replace("_", " "), flush=True)
        try:
            tell(self)
            self.heal()
        finally:
            self.record.write("story", name=name, ids=self.ids, began=began)

    def expect(self, ids, holds, what, got=""):
        if not holds:
            print("   BROKEN:", what, str(got)[:3000], flush=True)
        self.record.write("expect", ids=f"{ids} {self.ids}", holds=bool(holds), what=what,
                          got=str(got)[:3000])  # fmt: skip
        return holds

    def command(self, ids, *words, seconds=None):
        done = self.cli(*words, seconds=seconds)
        what = f"`kedge {words[0]}` failed"
        return self.expect(ids, not done.returncode, what, f"{words}: {done.stdout}{done.stderr}")

    def refused(self, ids, why, *words):
        """The command must fail, and give this reason."""
        done = self.ledger.cli(*words)
        is_refused = done.returncode == 1 and why in done.stderr
        what = f"`kedge {words[0]}` was not refused with `{why}`"
        return self.expect(ids, is_refused, what, f"{words}: {done.stdout}{done.stderr}")

    def report(self):
        return self.ledger.cli("status", "--timeout", 2).stdout

    def goes_on(self, ids="B17", pairs=PAIRS, seconds=GOES_ON_S):
        """A payment that is first sent from now on must be credited, for each pair of shards."""
        began = time.monotonic()

        def waiting():
            notes = {it: self.folder / "probe-{}-{}".format(*it) for it in pairs}
            return [it for it, note in notes.items()
                    if not note.exists() or float(note.read_text()) < began]  # fmt: skip

        self.within(seconds, lambda: not waiting())
        got = (late := waiting()) and f"(source, destination) {late}\n{self.report()}"
        return self.expect(ids, not late, f"no payment got through in {self.limit(seconds)} s", got)

    def heal(self):
        """All faults are undone by now. If that is not enough, it tries what an operator would."""
        ledger = self.ledger
        for node in [it for it in ledger.argv if not is_running(ledger.pids[it])]:
            log = (ledger.folder / f"logs/{node}.log").read_text(errors="replace")
            self.expect("B17", False, "a node ended by itself", f"{node}: {log[-700:]}")
            ledger.start(node)
        done = self.cli("wait", seconds=HEALS_S)
        got = done.returncode and done.stderr + self.report()
        is_healthy = self.expect("B17", not got, f"not healthy after {self.limit(HEALS_S)} s", got)
        self.rpc.reload()
        at_once(self.ask_for_the_past, ledger.argv)
        if self.name in APART or (is_healthy and self.goes_on()):
            return
        for is_emptied in (False, True):
            for committee, status in ledger.status().items():
                well = [
                    it for it, said in statuses(status).items() if said["readiness"] == "healthy"
                ]
                sick = [it for it in ledger.members(committee) if it not in well]
                self.kill(*(sick := sick or ([] if is_emptied else ledger.members(committee))))
                if is_emptied and len(sick) <= 2:
                    self.empty(*sick)
                self.start(*sick)
            if not self.cli("wait", seconds=20).returncode:
                print("   mended by", "empty disks" if is_emptied else "restarts", flush=True)
                return
        raise Stuck

    # The means.

    def amend(self, key, edition, token_id):
        """Offers the main shard a revocation. It gives the first definite answer."""
        body = struct.pack("<QBQ", edition, 3, token_id)
        signature = key.sign(b"\x0fkedge/amendment" + bytes.fromhex(self.api.ledger_id) + b"\1" + body)
        question = {"amend": b"\1" + body + bytes.fromhex(public(key)) + signature}

        def attempt():
            leader = self.ledger.status()["main"]["leader"]
            entry = self.rpc.call(None, "Node/Ask", question, node=leader)
            reason = (entry["reply"] or {}).get("reason")
            return reason if reason == "bad_amendment" else entry["outcome"] == "answered" and "made"

        return self.within(25, attempt)

    def line_up(self, committee):
        """The members, with the leader first, once all five are active."""

        def leader():
            found = statuses(status := self.ledger.status()[committee]).values()
            return (
                sum(not it["excused"] and not it["called"] for it in found) == 5
                and status["leader"]
            )

        first = self.within(HEALS_S, leader)
        self.expect("D28", first, "seats were not readmitted", first or self.report())
        return sorted(random.sample(self.ledger.members(committee), 5), key=lambda it: it != first)

    def everywhere(self, fault, committees=COMMITTEES):
        at_once(fault, [self.line_up(it) for it in committees])

    def kill(self, *nodes):
        for it in nodes:
            with suppress(ProcessLookupError):
                self.ledger.send(it, signal.SIGKILL)
        self.within(30, lambda: not any(is_running(self.ledger.pids[it]) for it in nodes))

    def start(self, *nodes):
        self.watch(nodes)
        for it in nodes:
            self.ledger.start(it)

    def start_roll_calls(self, *nodes):
        """Starts members that cannot go on by themselves, and gives them time to try."""

        def all_answer():
            return {it for each in self.ledger.status().values() for it in statuses(each)} >= set(
                nodes
            )

        self.start(*nodes)
        self.expect("B17", self.within(HEALS_S, all_answer), "a node did not start", nodes)
        time.sleep(3)

    def watch(self, nodes):
        with (self.folder / "watch").open("a") as file:
            # The watchers know no account of a shard that was added.
            print(*(it for it in nodes if not it.startswith(f"shard-{len(SHARDS)}")), file=file)

    def damaged(self, *nodes):
        self.record.write("damaged", nodes=nodes)

    def empty(self, *nodes):
        self.damaged(*nodes)
        for it in nodes:
            shutil.rmtree(self.ledger.data(it), ignore_errors=True)

    def files(self, node, pattern="**/*"):
        return sorted(it for it in self.ledger.data(node).glob(pattern) if it.is_file())

    @contextmanager
    def paused(self, *nodes):
        self.watch(nodes)
        for it in nodes:
            self.ledger.send(it, signal.SIGSTOP)
        yield
        for it in nodes:
            self.ledger.send(it, signal.SIGCONT)

    @contextmanager
    def stopped(self, *nodes):
        self.kill(*nodes)
        yield
        self.start(*nodes)

    def part(self, side, other):
        self.watch(side)
        self.ledger.cut(side, other)
        self.ledger.cut(other, side)

    def mend(self, nodes):
        for it in nodes:
            self.ledger.mend(it)

    @contextmanager
    def outage(self, *committees):
        """No majority of these committees can do anything meanwhile."""
        time.sleep(0.2)
        began = time.monotonic()
        yield
        for it in committees:
            self.record.write("outage", committee=it, began=began)

    @contextmanager
    def flood(self, *shards):
        for it in shards:
            (self.folder / f"flood-{it}").touch()
        yield
        for it in shards:
            (self.folder / f"flood-{it}").unlink()

    @contextmanager
    def faulty_hardware(self):
        """All nodes restart with clocks and disks that can be steered, and afterwards without."""
        with self.stopped(*self.ledger.argv):
            hardware = Hardware(self.ledger)
        self.heal()
        yield hardware
        self.heal()
        with self.stopped(*self.ledger.argv):
            hardware.remove()

    def tried(self, count, what):
        """A story whose fault did not take hold has shown nothing, and must not pass."""
        print(f"   {count} {what}", flush=True)
        if not count:
            self.record.write("flaw", text=f"{self.name}: no {what}")

    def fetch(self, node, path, token="", api=None):
        """The status and the body of a page outside the API, or None and nothing."""
        api = api or self.api
        with suppress(*BROKEN), closing(api.connect(node, self.limit(2))) as connection:
            connection.request("GET", path, headers=api.headers(token))
            response = connection.getresponse()
            return response.status, response.read().decode()
        return None, ""

    def said(self, committee):
        return statuses(self.ledger.status()[committee])

    def edition(self):
        return max(it["edition"] for it in self.said("main").values())

    def main_height(self):
        return max(it["main_height"] for it in self.said("main").values())

    def new_token(self, scope):
        return self.ledger.insist("token", scope).strip()

    def next_nonce(self, account):
        return self.api.read(None, f"/accounts/{account}")["nonce"]

    def copy_disks(self, nodes):
        with self.paused(*nodes):
            time.sleep(0.1)
            for disk in map(self.ledger.data, nodes):
                subprocess.run(["cp", "-a", "--sparse=always", disk, f"{disk}.old"], check=True)

    def put_back_disks(self, nodes):
        self.empty(*nodes)
        for disk in map(self.ledger.data, nodes):
            disk.with_name(f"{disk.name}.old").rename(disk)

    def ask_for_the_past(self, node):
        """One account's whole statement, from this member alone, which needs its index and archive."""
        if node.startswith("shard") and not self.have_probes_moved:
            account, cursor = PROBES[int(node.split("-")[1]), random.choice(SHARDS)], "0.0"
            while cursor:
                question = {"statement": {"account": account, "from": cursor, "limit": 1000}}
                entry = self.rpc.call(None, "Node/Ask", question, node=node, timeout=2)
                page = (entry["reply"] or {}).get("statement")
                self.rpc.write("statement", node, entry["began"], entry["outcome"], page or entry["reply"],
                               account=account, cursor=cursor)  # fmt: skip
                cursor = (
                    page["more"] and page["next"] if page else (entry["reply"] or {}).get("from")
                )

    def operate(self, over):
        """Beside every story, buckets move, and the books are audited at some height."""
        newest = 1
        while not over.wait(random.uniform(0.1, 0.8)):
            if random.random() < 0.3:
                at = random.choice([[], ["--at", random.randint(1, newest)]])
                done = self.ledger.cli("audit", "--json", "--timeout", 2, *at)
                if done.stdout:
                    self.record.write("audit", reply=(reply := json.loads(done.stdout)))
                    newest = max(newest, reply["height"])
            elif not self.is_rebalancing:
                account = random.choice(MOVABLE + [CROWD[0]] * 2)
                self.ledger.cli("move", account, "--to", random.choice(SHARDS), "--timeout", 2)
