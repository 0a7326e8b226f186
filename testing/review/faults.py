"""The faults, all within those that docs/concepts/guarantees.md assumes.

In each round every committee gets one at the same time, while an operator moves buckets and revokes
tokens. A round ends when all are healthy, so no committee ever has a third damaged seat.
"""

import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from . import clients, impostor
from .api import until
from .books import BUCKETS
from .ledger import NetworkedLedger, committee_of, counters, is_running, shell
from .rpc import Rpc

#: These show which ways of proving and of recovering a run has reached.
COUNTERS = [
    "blocks_cut", "proofs_made", "proofs_rejected", "provers_silent", "provers_slow",
    "gather_timeouts", "rollbacks_found", "seatings", "leads_passed_for_disk",
    "leads_passed_for_speed", "leads_passed_for_placement", "proofs_hedged",
]  # fmt: skip


def a_while():
    time.sleep(random.uniform(1, 4))


class Faults:
    def __init__(self, ledger, api, seed=None):
        """The seed fixes the order of the rounds' faults, and not their victims or timing."""
        self.dealer = random.Random(seed)
        self.ledger, self.api, self.record = ledger, api, api.record
        self.revoked, self.cards, self.rpc = {}, [], Rpc(ledger.cluster_file, api.record)
        self.deck = [self.kill, self.pause, self.crash_all, self.rolling_restart, self.slow_provers]
        self.deck += [self.empty_disks, self.old_disks, self.flipped_bits, self.liars]
        if isinstance(ledger, NetworkedLedger):
            self.deck += [self.cut_off, self.cut_one_way, self.flapping, self.forgetful_majority]

    def note(self, kind, *about):
        print(" ".join(map(str, [time.strftime("%T"), kind, *about, "\n"])), end="", flush=True)
        self.record.write("fault", kind=kind, about=about)

    def round(self):
        status = self.ledger.status()
        if len(self.cards) < 6:
            self.cards += self.dealer.sample(self.deck, len(self.deck))
        with self.operating(), ThreadPoolExecutor(len(status) + 1) as threads:
            jobs = [threads.submit(self.strike, self.cards.pop(0), *it) for it in status.items()]
            jobs += [
                threads.submit(self.empty_disks, [it]) for it in self.ledger.members("verifier")
            ]
            for it in jobs:
                it.result()
        self.heal()

    @contextmanager
    def operating(self):
        """One operator makes small moves, revokes and audits. Others move the crowd, and leads."""
        shards, over = len(self.ledger.status()) - 1, threading.Event()
        with ThreadPoolExecutor(3) as threads:
            operators = [threads.submit(it, shards, over) for it in (self.operate, self.herd)]
            operators.append(threads.submit(self.move_leads, over))
            try:
                yield
            finally:
                over.set()
            for it in operators:
                it.result()

    def strike(self, fault, committee, status):
        """The fault gets the members in a random order, in which the leader is mostly first."""
        members = random.sample(self.ledger.members(committee), 5)
        if random.random() < 0.75:
            members.sort(key=lambda it: it != status["leader"])
        self.note(fault.__name__.replace("_", " "), *members[:2])
        fault(members)

    def heal(self):
        for node, pid in self.ledger.pids.items():
            if not is_running(pid):
                status = [it.poll() for it in self.ledger.children if it.pid == pid]
                raise RuntimeError(f"{node} ended by itself, with the status {status}")
        self.ledger.wait()
        self.count()

    def see_progress(self, committee):
        """Waits until blocks that are yet to be sealed are anchored, which needs this committee."""
        status, shard = self.ledger.status, 0 if committee == "main" else committee
        sealed = until(lambda: status()[shard]["sealed"], "a shard's height")
        until(lambda: (status()[shard]["anchored"] or 0) > sealed + 8, f"{committee} to go on")

    def status_of(self, node):
        """It is empty if the node does not answer."""
        reply = self.rpc.call(None, "Node/Ask", {"status": {}}, node=node)["reply"] or {}
        return reply.get("status", {})

    def count(self):
        """Counters start again with each process, so the report adds up each one's last."""
        for committee in self.ledger.status().values():
            for node, counts in counters(committee).items():
                kept = {it: counts[it] for it in COUNTERS}
                self.record.write("counters", process=self.ledger.pids[node], counts=kept)

    def start(self, *nodes):
        """A node must turn a revoked token away from its first answer on."""
        for it in nodes:
            self.ledger.start(it)
        end = time.monotonic() + 1
        while self.revoked and time.monotonic() < end:
            number, token = random.choice(list(self.revoked.items())[-2:])
            self.api.call("account", "/accounts/0", account=0, node=random.choice(nodes),
                          token=token, token_id=number, timeout=1)  # fmt: skip
            time.sleep(0.005)

    def operate(self, shards, over):
        while not over.wait(random.uniform(0.1, 1)):
            if (roll := random.random()) < 0.6:
                self.move(shards)
            elif roll < 0.8:
                self.revoke()
            elif output := self.ledger.cli("audit", "--json", "--timeout", 3).stdout:
                self.record.write("audit", reply=json.loads(output))

    def move(self, shards):
        account = random.choice([*clients.ACCOUNTS, *clients.CUSTODY, clients.NOBODY, 0])
        if (entry := self.api.call(None, "/ledger"))["outcome"] == "answered":
            home = entry["reply"]["bucket_shards"][account % BUCKETS]
            self.note("move", account)
            to = (home + random.randrange(1, shards)) % shards
            self.ledger.cli("move", account, "--to", to, "--timeout", 2)

    def herd(self, shards, over):
        """No round waits for this: the command is killed when the round is over."""
        while not over.wait(random.uniform(0.1, 4)):
            to = (self.home(clients.CROWD) + random.randrange(1, shards)) % shards
            self.note("large move", to)
            with self.ledger.begin("move", clients.CROWD, "--to", to) as command:
                while command.poll() is None:
                    if over.wait(0.1):
                        command.kill()

    def move_leads(self, over):
        while not over.wait(random.uniform(1, 4)):
            node = random.choice([it for it in self.ledger.argv if committee_of(it) != "verifier"])
            self.note("lead", node)
            self.ledger.cli("lead", node, "--timeout", 2)

    def home(self, account):
        return self.api.read(None, "/ledger")["bucket_shards"][account % BUCKETS]

    def revoke(self):
        number = random.randrange(1, 2**31)
        token = self.ledger.insist("token", "read", "--id", number).strip()
        self.note("revoke", number)
        if output := self.ledger.cli("revoke", number, "--json", "--timeout", 3).stdout:
            self.record.write("revoked", id=number, unconfirmed=json.loads(output)["unconfirmed"])
            self.revoked[number] = token

    def outage(self, committee):
        """Three members stop, and nothing else does. The other shards must go on."""
        self.note("outage", committee)
        victims = random.sample(self.ledger.members(committee), 3)
        self.ledger.stop(*victims)
        began, before = time.monotonic(), self.ledger.status()
        time.sleep(3)

        def others_go_on():
            now = self.ledger.status()
            others = set(now) - {"main", committee}
            return all((now[it]["anchored"] or 0) > (before[it]["sealed"] or 0) for it in others)

        if committee != "main":
            until(others_go_on, f"the other shards to go on without shard {committee} (P12)")
        self.record.write("outage", committee=committee, began=began)
        self.start(*victims)
        self.heal()

    def blackout(self):
        self.note("blackout")
        self.kill(list(self.ledger.argv), len(self.ledger.argv))
        self.heal()

    # Each of the rest is one committee's fault in a round.

    def kill(self, members, count=2):
        self.ledger.stop(*members[:count])
        a_while()
        self.start(*members[:count])

    def crash_all(self, members):
        """All five at once, and two come back with nothing."""
        self.ledger.stop(*members)
        for it in members[:2]:
            shutil.rmtree(self.ledger.data(it))
        self.start(*members)

    def pause(self, members):
        for victims in (members[:1], members[1:3]):
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for it in victims:
                    self.ledger.send(it, number)
                time.sleep(random.uniform(1, 3) if number == signal.SIGSTOP else 0.2)

    def empty_disks(self, members):
        self.ledger.stop(*members[:2])
        for it in members[:2]:
            shutil.rmtree(self.ledger.data(it), ignore_errors=True)
        a_while()
        self.start(*members[:2])

    def old_disks(self, members, meanwhile=a_while):
        """The copies are taken in mid-write."""
        self.copy_disks(members[:2])
        meanwhile()
        self.ledger.stop(*members[:2])
        self.put_back_disks(members[:2])
        self.start(*members[:2])

    def copy_disks(self, nodes):
        for node, disk in zip(nodes, map(self.ledger.data, nodes)):
            self.ledger.send(node, signal.SIGSTOP)
            time.sleep(0.1)
            try:
                shell("cp", "-a", "--sparse=always", disk, disk.with_suffix(".old"))
            finally:
                self.ledger.send(node, signal.SIGCONT)

    def put_back_disks(self, nodes):
        for disk in map(self.ledger.data, nodes):
            shutil.rmtree(disk)
            disk.with_suffix(".old").rename(disk)

    def forgetful_majority(self, members):
        """Three acknowledge alone. Two of them forget it, and meet the two who never heard."""
        third, unaware = members[2:3], members[3:]

        def meanwhile():
            self.partition(unaware, members[:3])
            a_while()
            self.partition(third, members[:2] + unaware)
            self.mend(members[:2] + unaware)

        self.old_disks(members, meanwhile)
        a_while()
        self.mend(members)

    def flipped_bits(self, members):
        self.ledger.stop(*members[:2])
        for node in members[:2]:
            files = [it for it in self.ledger.data(node).rglob("*") if it.is_file()]
            for path in random.sample(files, len(files) // 3):
                with path.open("r+b") as file:
                    if used := file.read(1 << 20).rstrip(b"\0"):
                        file.seek(0)
                        file.write(impostor.flip(used))
        self.start(*members[:2])

    def rolling_restart(self, members):
        for it in members:
            self.ledger.stop(it, number=signal.SIGTERM)
            self.start(it)
            self.ledger.wait(it)

    def slow_provers(self, members):
        shard = committee_of(members[0])
        self.ledger.cli("proof-cost", 2500, *(["--shard", shard] if shard != "main" else []))
        a_while()
        self.kill(members[1:], 1)
        self.ledger.cli("proof-cost", 30, "--timeout", 2)

    def liars(self, members):
        with impostor.tapped(self.ledger, self.api, members) as forged:
            time.sleep(6)
        self.record.write("forged", counts=forged)
        unknown = [it for it in forged if it.startswith("other")]
        self.record.expect(not unknown, "attack", "the tap must know each kind of frame", unknown)

    def partition(self, side, other):
        self.ledger.cut(side, other)
        self.ledger.cut(other, side)

    def mend(self, members):
        for it in members:
            self.ledger.mend(it)

    def cut_off(self, members):
        """Clients still reach the minority, and so do other committees."""
        count = random.choice([1, 2])
        self.partition(members[:count], members[count:])
        a_while()
        self.mend(members)

    def cut_one_way(self, members):
        self.ledger.cut(members[:2], set(self.ledger.hosts) - set(members[:2]))
        a_while()
        self.mend(members)

    def flapping(self, members):
        for _ in range(5):
            self.partition(members[:2], members[2:])
            time.sleep(random.uniform(0.2, 1.2))
            self.mend(members)
            random.shuffle(members)
