"""One committee's faults. Each gets the members, with the leader first."""

import os
import random
import subprocess

from .stage import COMMITTEES, Stage, flip
from .timing import nap


class Faults(Stage):
    def kill_two(self, members):
        with self.stopped(*members[:2]):
            nap()

    def pause_in_turn(self, members):
        for victims in (members[:1], members[1:3]):
            with self.paused(*victims):
                nap()

    def cut_both_ways(self, members):
        count = random.choice([1, 2])
        self.part(members[:count], members[count:])
        nap()
        self.mend(members)

    def cut_one_way(self, members):
        """The leader is not heard, then hears nothing, and then no client hears any member."""
        for senders, receivers in (members[:1], members[1:]), (members[1:], members[:1]):
            self.ledger.cut(senders, receivers)
            nap()
            self.mend(members)
        self.ledger.cut(members, ["clients"])
        nap()
        self.mend(members)

    def lose_power(self, members):
        with self.stopped(*members):
            nap(0, 2)

    def dearer_proofs(self, members):
        """Their cost rises just after a leader has been lost."""
        if members[0].startswith("shard"):
            shard = ["--shard", members[0].split("-")[1], "--timeout", 1]
            self.ledger.cli("proof-cost", 1000, *shard)
            nap(1, 2)
            with self.stopped(*members[:2]):
                nap(0.1, 0.5)
                self.ledger.cli("proof-cost", 8000, *shard)
                nap(1, 2)
            self.within(10, lambda: not self.ledger.cli("proof-cost", 30, *shard).returncode)

    def stumble(self, members):
        """Two members, one with an empty disk, die again and again while they start and catch up."""
        for turn in range(6):
            with self.stopped(*members[:2]):
                self.empty(*members[:1] * (turn == 0))
            nap(0.02, 0.6)

    def lose_the_only_holder(self, members):
        """Two lag and come back, two crash, and then the leader's disk is lost."""
        self.part(members[3:], members[:3])
        nap(3, 5)
        self.mend(members)
        nap(0.2, 1.5)
        with self.stopped(*members[1:3]):
            nap(0, 1)
            with self.stopped(members[0]):
                self.empty(members[0])

    def cut_from_another(self, members):
        """For a while, another committee hears nothing from this one."""
        others = [it for it in map(self.ledger.members, COMMITTEES) if members[0] not in it]
        self.ledger.cut(members, random.choice(others))
        nap(2, 12)
        self.mend(members)

    def slow_links(self, members):
        """Two members, of which one is empty, get a few megabits a second for a while."""
        cards = [["dev", f"v{self.ledger.hosts[it]}", "root"] for it in members[:2]]
        for it in cards:
            rate = ["rate", f"{random.choice([1, 4])}mbit", "burst", "32k", "latency", "300ms"]
            subprocess.run(["tc", "qdisc", "add", *it, "tbf", *rate], check=True)
        with self.stopped(members[1]):
            self.empty(members[1])
        nap(3, 5)
        for it in cards:
            subprocess.run(["tc", "qdisc", "del", *it], check=True)

    def tear_two(self, members):
        with self.stopped(*members[:2]):
            self.damaged(*members[:2])
            for files in map(self.files, members[:2]):
                for it in random.sample([it for it in files if it.name != "identity"], 3):
                    os.truncate(it, random.randint(0, len(it.read_bytes().rstrip(b"\0"))))

    def empty_two(self, members):
        with self.stopped(*members[: random.choice([2, 5])]):
            self.empty(*members[:2])

    def age_two(self, members):
        """Three acknowledge alone. Two of them forget it, and meet the two who never heard."""
        self.copy_disks(members[:2])
        self.part(members[3:], members[:3])
        nap()
        with self.stopped(*members[:2]):
            self.part(members[2:3], members[:2] + members[3:])
            self.mend(members[:2] + members[3:])
            self.put_back_disks(members[:2])
        nap()
        self.mend(members)

    def flip_two(self, members):
        with self.stopped(*members[:2]):
            self.damaged(*members[:2])
            for files in map(self.files, members[:2]):
                for it in random.sample(files, random.choice([2, len(files) // 2])):
                    flip(it)

    def rot_two(self, members):
        """Bits flip under two running members, which are then asked about the past, and restarted."""
        self.damaged(*members[:2])
        self.watch(members[:2])
        for files in map(self.files, members[:2]):
            for it in files:
                flip(it)
        nap(3, 4)
        self.kill_two(members)

    def delete_from_two(
        self, members, patterns=("archive-*", "checkpoint-*", "log-*", "index-*")
    ):
        with self.stopped(*members[:2]):
            self.damaged(*members[:2])
            for node in members[:2]:
                if files := self.files(node, random.choice(patterns)):
                    random.choice(files).unlink()
