"""What happens to the nodes and the tellers while the callers pay."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .. import disks
from ..api import until
from ..books import BUCKETS
from ..faults import Faults, a_while
from ..impostor import flip
from ..ledger import NetworkedLedger, hidden
from . import guards
from .callers import Callers
from .cast import ACCOUNTS, STRANGERS
from .tellers import NAMES, insist


class Storm(Faults):
    """The main check's faults, with the callers' buckets as the ones that move."""

    def __init__(self, callers: Callers) -> None:
        Faults.__init__(self, callers.tellers.ledger, callers.api)
        self.callers, self.tellers = callers, callers.tellers
        self.deck.remove(self.liars)
        #: The market's accounts, whose buckets move too.
        self.traders: list[int] = []
        self.imported: list[int] = []

    def operate(self, shards: int, over: threading.Event) -> None:
        def move(account: int) -> None:
            to = (self.home(account) + random.randrange(1, shards)) % shards
            self.ledger.cli("move", account, "--to", to, "--timeout", 2)

        with ThreadPoolExecutor(6) as threads:
            while not over.wait(random.uniform(0, 0.4)):
                accounts = random.sample([*ACCOUNTS, *STRANGERS], 4)
                list(threads.map(move, accounts + random.sample(self.traders, 2)))

    def herd(self, _shards: int, over: threading.Event) -> None:
        """There is no large bucket here, so this operator's thread hurts the tellers."""
        processes = self.tellers.processes
        while not over.wait(random.uniform(0.5, 2)):
            name = random.choice(NAMES)
            number = random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
            self.note(number.name, name)
            if number == signal.SIGSTOP:
                processes.send(name, number)
                over.wait(random.uniform(0.2, 6))
                processes.send(name, signal.SIGCONT)
            else:
                processes.stop(name, number=number)
                self.tellers.start(name)


def faults(storm: Storm) -> None:
    """Each committee gets one fault, while buckets and leads move and tellers fail."""
    storm.round()


def moves(storm: Storm) -> None:
    """Only buckets and leads move, and tellers fail, so keys are retried across many moves."""
    with storm.operating():
        time.sleep(6)


def full_disks(storm: Storm) -> None:
    """Two disks of a shard fill up, and then three go below their reserve. It needs --network."""
    shard = random.randrange(2)

    def heights() -> tuple[int, int]:
        status = storm.ledger.status()[shard]
        return status["sealed"], status["anchored"]

    def meanwhile() -> None:
        until(lambda: len(set(heights())) == 1, "a shard that is short of disk to finish its work")
        before = heights()
        account = next(it for it in range(BUCKETS) if storm.home(it) == shard)
        read = insist(lambda: storm.tellers.balance(account, None))
        time.sleep(5)
        holds = heights()[0] <= before[0] + 1 and read["code"] in (200, 404)
        storm.record.expect(holds, "D39", "it grows, or serves no read", (before, heights(), read))

    if isinstance(storm.ledger, NetworkedLedger):
        disks.full(storm, shard, meanwhile)


def tokens(storm: Storm) -> None:
    """Callers go beyond what their tokens allow."""
    guards.try_all(storm.tellers)


def blackout(storm: Storm) -> None:
    """Every node and teller is killed at once."""
    storm.tellers.processes.stop(*NAMES)
    storm.ledger.stop(*storm.ledger.argv)
    for name in NAMES:
        storm.tellers.processes.start(name)
    storm.start(*storm.ledger.argv)


def old_home_down(storm: Storm) -> None:
    """Buckets leave a shard, which then loses its majority. Their keys are still there."""
    for account in ACCOUNTS[:4]:
        storm.ledger.insist("move", account, "--to", 0)
    storm.outage(1)


def main_down(storm: Storm) -> None:
    """The main shard loses its majority, so nothing becomes final."""
    storm.outage("main")


def lost_indexes(storm: Storm) -> None:
    """All five members of a shard crash, and each loses some or all of its index."""
    members = storm.ledger.members(random.randrange(2))
    storm.ledger.stop(*members)
    for node in members:
        share = random.choice([0.3, 1])
        for path in storm.ledger.data(node).glob("index-*"):
            if random.random() < share:
                path.unlink()
    storm.start(*members)


def rot(storm: Storm) -> None:
    """Bits flip in the indexes and checkpoints of two running members, which then crash."""
    shard = random.randrange(2)
    leader = storm.ledger.status()[shard]["leader"]
    victims = sorted(storm.ledger.members(shard), key=lambda it: it != leader)[:2]
    for node in victims:
        storm.ledger.send(node, signal.SIGSTOP)
        time.sleep(0.1)
        disk = storm.ledger.data(node)
        for path in [*disk.glob("index-*"), *disk.glob("checkpoint-*")]:
            if data := path.read_bytes():
                for _ in range(random.choice([0, 1, 50])):
                    data = flip(data)
                with path.open("r+b") as file:
                    file.write(data)
        storm.ledger.send(node, signal.SIGCONT)
    a_while()
    storm.kill(victims)


def store_down(storm: Storm) -> None:
    """The object store is gone for a while, and a member meanwhile loses its disk."""
    store = storm.ledger.folder.with_name("objects")
    if not store.exists():
        return
    with hidden(store), storm.operating():
        storm.see_progress(0)
        node = random.choice(storm.ledger.members(1))
        storm.ledger.stop(node)
        shutil.rmtree(storm.ledger.data(node))
        storm.start(node)
        a_while()
        storm.see_progress(1)


def growth(storm: Storm) -> None:
    """A shard is added, and gets its share of the buckets."""
    storm.ledger.grow(len(storm.ledger.status()))
    storm.api.reload()
    storm.ledger.insist("rebalance")


OUTAGES = [blackout, old_home_down, main_down, store_down]
BAD_DISKS = [lost_indexes, rot, full_disks]
STORIES: dict[str, Callable[[Storm], None]] = {
    it.__name__: it for it in [faults, tokens, moves, *OUTAGES, *BAD_DISKS, growth]
}
