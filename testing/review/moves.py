"""Moves of the crowd, a bucket that is copied ahead in many parcels, with faults aimed at them."""

import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from .api import until
from .clients import CROWD
from .rpc import Rpc


class Moves:
    def __init__(self, faults, size):
        self.faults, self.ledger, self.size = faults, faults.ledger, size
        self.deck = [faults.empty_disks, self.earlier_disks, faults.crash_all, faults.old_disks]
        self.deck += [faults.kill, faults.pause]
        self.rpc = Rpc(self.ledger.cluster_file, faults.record)
        self.cards = {"source": [], "destination": []}
        #: Set when the destination has fetched as much as this move's faults were to wait for.
        self.moment = threading.Event()

    def back_and_forth(self, shard, count):
        """Every other move is to `shard`, and the rest are to shard 0."""
        for _ in range(count):
            source = self.faults.home(CROWD)
            self.move(source, 0 if source == shard else shard)

    def move(self, source, destination):
        status, words = self.ledger.status(), ("move", CROWD, "--to", destination)
        self.moment.clear()
        self.rpc.reload()
        witness = status[destination]["leader"] or f"shard-{destination}-0"
        with ThreadPoolExecutor(2) as threads:
            jobs = [
                threads.submit(self.strike, side, shard, status[shard])
                for side, shard in zip(self.cards, (source, destination))
            ]
            time.sleep(1)  # For the earlier disks to be copied.
            before, operator = self.fetched(witness), self.ledger.begin(*words)
            try:
                self.await_moment(operator, witness, before)
            finally:
                self.moment.set()
            # An operator who gives up leaves a copy behind, which must keep nobody from healing.
            if random.random() < 0.3:
                operator.kill()
            for it in jobs:
                it.result()
        self.faults.heal()
        operator.wait()

        def has_moved():
            return not self.ledger.cli(*words).returncode or self.faults.home(CROWD) == destination

        until(has_moved, "the crowd to move")
        until(lambda: self.faults.home(CROWD) == destination, "the crowd to arrive")

    def await_moment(self, operator, witness, before):
        due, count = min(random.uniform(0, 1.4), 1) * self.size, 0
        while count < due and operator.poll() is None:
            count = self.fetched(witness) - before
        if due == self.size:
            with suppress(subprocess.TimeoutExpired):
                operator.wait(random.uniform(0, 0.6))
        stage = "while it is copied" if count < self.size else "once it is copied"
        self.faults.note(f"large move, struck {stage}", f"{count} accounts at {witness}")

    def fetched(self, node):
        reply = self.rpc.call(None, "Node/Ask", {"status": {}}, node=node)["reply"] or {}
        return reply.get("status", {}).get("counters", {}).get("accounts_fetched", 0)

    def strike(self, side, shard, status):
        cards = self.cards[side] = self.cards[side] or random.sample(self.deck, len(self.deck))
        if (fault := cards.pop()) != self.earlier_disks:
            self.moment.wait()
        self.faults.strike(fault, shard, status)

    def earlier_disks(self, members):
        """In mid-move, two go back to disks from before it."""
        self.faults.old_disks(members, self.moment.wait)
