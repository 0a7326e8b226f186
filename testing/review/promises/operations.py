"""Stories of an operator's work under load. The last three change the ledger for good."""

import hashlib
import random
import shutil
import signal
import subprocess
import time
import zlib
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from ..api import BROKEN
from ..ledger import is_running
from .cast import EVERYONE, PROBED, SHARDS
from .faults import Faults
from .stage import COMMITTEES, HEALS_S, second
from .stories import RETENTION
from .timing import at_once

#: The main blocks that a retention keeps, the records that their cuts need, and a file's records.
KEPT, NEEDED, FILE = RETENTION * len(SHARDS), 64, 32


def contents(folder):
    files = [it for it in folder.rglob("*") if it.is_file()]
    return {it: hashlib.sha256(it.read_bytes()).digest() for it in files}


class Operations(Faults):
    def serves(self, node):
        """Whether the member itself answers a read."""
        question = {"cut": {}} if "main" in node else {"account": PROBED[int(node.split("-")[1])]}
        entry = self.rpc.call(None, "Node/Ask", question, node=node, timeout=1.5)
        return entry["outcome"] == "answered"

    def restart_beside_silent_committees(self, committee, silent, its_name):
        """Two may restart with no wait. Three must wait, also beside two that stayed up."""
        members = random.sample(self.line_up(committee), 5)
        with self.paused(*(sleepers := [it for each in silent for it in self.line_up(each)])):
            self.lose_power(members[:2])
            are_back = self.within(25, lambda: all(map(self.serves, members)))
            self.expect("", are_back, "two that restarted waited for another committee", members)
            self.kill(*members[2:])
            with self.outage(committee):
                self.start(*members[2:])

                def says_why():
                    return f"waits for {its_name}" in self.ledger.cli("status", "--timeout", 2).stdout

                self.expect("D34", self.within(25, says_why), "it did not say what it waits for")
                for it in members:
                    self.expect("", not self.serves(it), "it served without asking", it)
                    is_ready = self.fetch(it, "/readyz")[0] == 200
                    self.expect("D63 D86", not is_ready, "it was ready while it waited", it)
            # The kernel wakes them if their process group is orphaned, as when a shell ends.
            states = [Path(f"/proc/{self.ledger.pids[it]}/status").read_text() for it in sleepers]
            self.tried(sum("State:\tT" in it for it in states), "members stayed paused")

    @second("D88")
    def main_shard_stops_and_members_restart(self):
        self.restart_beside_silent_committees(random.choice(SHARDS), ["main"], "the main shard")
        self.heal()
        shards = sorted(random.sample(SHARDS, 2))
        self.restart_beside_silent_committees("main", shards, f"shard {shards[0]}")
        self.heal()
        main = self.line_up("main")
        with self.paused(*self.line_up(shards[0])):
            self.lose_power(main[:3])
            are_back = self.within(25, lambda: all(map(self.serves, main)))
            self.expect("", are_back, "the main shard waited for fewer than half of the shards")

    @second("D34 D86")
    def stopping_all_that_are_safe_to_stop(self):
        """One of each committee has just lost its disk. A member that is ready must also answer."""
        stopped = []

        def thin_out(members):
            with self.stopped(members[4]):
                self.empty(members[4])
            end, left = time.monotonic() + 8, list(members)
            while time.monotonic() < end:
                node = random.choice(left)
                if self.fetch(node, "/readyz?safe_to_stop=true")[0] == 200:
                    self.kill(node)
                    left.remove(node)
                    stopped.append(node)
                    time.sleep(self.limit(1.5))  # The answer may be a few heartbeats old.
                time.sleep(0.05)
            self.expect("", len(left) >= 3, "three were called safe to stop", left)

        self.everywhere(thin_out)
        self.tried(len(stopped), "members were stopped")
        self.goes_on()
        for it in set(self.ledger.argv) - set(stopped):
            got = self.fetch(it, "/metrics")[0]
            self.expect("", got in (401, None), "the metrics need no token", [it, got])
        self.start(*stopped)

    def own_folder(self, node):
        return self.ledger.folder / "machines" / self.ledger.hosts[node]

    def certificate(self, node):
        with suppress(*BROKEN), closing(self.api.connect(node, self.limit(2))) as connection:
            return connection.sock.getpeercert(True)

    @second("D49")
    def certificates_are_renewed(self):
        """Each node is first given a colleague's certificate, and then its own new one."""
        self.command("", "renew", "--dir", self.ledger.folder)

        def hand_out(source, node):
            for it in "tls.key", "certificate.pem":
                shutil.copy(self.ledger.folder / "nodes" / source / it, self.own_folder(node))

        def renew(node):
            old = self.within(25, lambda: self.certificate(node))
            with closing(self.api.connect(node, self.limit(5))) as connection:

                def read(path):
                    """On one connection, and often enough that it is never idle."""
                    connection.request("GET", path, headers=self.api.headers(None))
                    return connection.getresponse().read().decode()

                def alarms():
                    lines = read("/metrics").splitlines()
                    return any(it.startswith("kedge_alarms") and it[-2:] != " 0" for it in lines)

                try:
                    hand_out(node[:-1] + str((int(node[-1]) + 1) % 5), node)
                    self.expect("D63", self.within(10, alarms), "no alarm for an unfit one", node)
                    self.expect("", self.certificate(node) == old, "an unfit one was taken", node)
                    hand_out(node, node)
                    is_new = self.within(
                        10, lambda: not alarms() and self.certificate(node) not in (None, old)
                    )
                    self.expect("", is_new, "a new certificate was not taken up", node)
                    read("/livez")
                except BROKEN as error:
                    self.expect("", False, "a connection was dropped", [node, error])
                    hand_out(node, node)

        at_once(renew, list(self.ledger.argv))

    def must_not_start(self, ids, what, node, folder, *flags):
        argv = [folder if it == str(self.ledger.data(node)) else it for it in self.ledger.argv[node]]
        before = contents(folder)
        try:
            done = subprocess.run([*argv, *flags], capture_output=True, timeout=self.limit(10))
            is_refused = done.returncode > 0 and done.stderr and b"panicked" not in done.stderr
        except subprocess.TimeoutExpired:
            is_refused = False
        self.expect(ids, is_refused, f"a node started {what}", node)
        self.expect(ids, contents(folder) == before, f"a node changed its folder {what}", node)

    @second("D78")
    def false_starts(self):
        """A leader and a follower stop cleanly, and are then started wrongly in each way."""
        ledger = self.ledger
        node, other, running, *_ = self.line_up(random.choice(COMMITTEES))
        for it in node, other:
            ledger.send(it, signal.SIGTERM)
            has_ended = self.within(6, lambda: not is_running(ledger.pids[it]))
            self.expect("", has_ended, "SIGTERM took over five seconds", it)
        self.kill(node, other)
        folder = ledger.data(node)
        self.must_not_start("", "with an unknown setting", node, folder, "--set", "disk.retain=1")
        self.must_not_start("D47", "on another's data", node, ledger.data(other))
        host, port = self.api.cluster["nodes"][node].rsplit(":", 1)
        for it in int(port), int(port) - 1:
            with ledger.displace(host, it)[0]:
                self.must_not_start("", "with a port taken", node, folder)
        with self.paused(running):
            ports = ["--set", "listen.peers=0.0.0.0:7200", "--set", "listen.clients=0.0.0.0:7201"]
            self.must_not_start("D47", "on data in use", running, ledger.data(running), *ports)
        ours = (folder / "identity").read_text()
        _, version, owner = ours.splitlines()[0].split(" ", 2)
        # Folders of the first release, which is version 6, and of later ones are migrated.
        for it in 5, int(version) + 1:
            line = f"{it} {owner}"
            (folder / "identity").write_text(f"{zlib.crc32(line.encode()):08x} {line}\n" * 2)
            self.must_not_start("D55", "on data of another version", node, folder)
        (folder / "identity").write_text(ours)
        self.start(node, other)

    @second("D38")
    def memory_is_within_its_budget(self):
        """At the most that each member has had since it started. This is a light load."""
        with self.flood(*SHARDS):
            time.sleep(5)
        for node in (it for shard in SHARDS for it in self.ledger.members(shard)):
            page = self.within(25, lambda: self.fetch(node, "/metrics", None)[1]).splitlines()
            [budget] = [it.split()[-1] for it in page if it.startswith("kedge_memory_budget_bytes")]
            with open(f"/proc/{self.ledger.pids[node]}/status") as file:
                [peak] = [int(it.split()[1]) << 10 for it in file if it.startswith("VmHWM")]
            self.expect("", peak <= float(budget), "over its budget", [node, peak, budget])

    def look_at_heights(self, node):
        """A healthy main member gives each cut that it keeps, and refuses older ones by name."""
        newest = self.said("main")[node]["main_height"]
        for height in range(newest, 0, -max(1, newest // 60)):

            def ask():
                question = {"cut": {"anchored_height": height}}
                entry = self.rpc.call(None, "Node/Ask", question, node=node)
                if entry["outcome"] == "answered":
                    return "given"
                return (entry["reply"] or {}).get("reason") == "pruned" and "pruned"

            got = self.within(10, ask)
            if got == "pruned" and height > newest - KEPT:
                now = self.main_height()
                self.expect("B19", height <= now - KEPT, "pruned too soon", [node, height, now])
            if not self.expect("", got, "a height was neither given nor refused", [node, height]):
                return
            body = {"accounts": EVERYONE, "anchored_height": height}
            self.api.call("balances", "/balances", body, node=node, anchored_height=height)

    def see_main_archives_level(self):
        members, most = self.ledger.members("main"), (KEPT + NEEDED) // FILE + 4

        def counts():
            return [len(self.files(it, "archive-*")) for it in members]

        is_level = self.within(25, lambda: max(counts()) <= most)
        self.expect("", is_level, f"a main archive has over {most} files", counts())
        at_once(self.look_at_heights, members)

    @second("D93 D48")
    def main_shard_prunes(self):
        """Its members then lose disks and files, also while a shard is down and falls behind."""
        height = self.main_height
        self.within(90, lambda: height() > 2 * (KEPT + NEEDED))
        self.tried(max(0, height() - KEPT - NEEDED), "main blocks to prune")
        self.record.write("main_retention")
        self.ledger.insist("retention", RETENTION)
        self.ledger.main_flags += ["--set", f"disk.retention_blocks={RETENTION}"]
        self.everywhere(self.lose_power, ["main"])
        self.heal()
        self.see_main_archives_level()
        with self.stopped(*self.line_up(2)[:3]):
            last, members = height(), self.line_up("main")
            for victims in members[:2], members[2:4], members[4:]:
                with self.stopped(*victims):
                    self.empty(*victims)
                self.command("", "wait", *members, seconds=HEALS_S)
            self.within(30, lambda: height() > last + NEEDED + FILE)
        self.heal()
        for fault in self.tear_two, lambda it: self.delete_from_two(it, ["archive-*"]):
            self.everywhere(fault, ["main"])
            self.heal()
        self.see_main_archives_level()

    def homes(self):
        return self.api.read(None, "/ledger")["bucket_shards"]

    def add_a_shard(self):
        ledger, number = self.ledger, len(SHARDS)
        hosts = [ledger.new_machine() for _ in range(5)]
        self.command("D71", "prepare", "--dir", ledger.folder, "--committee", ",".join(hosts))
        before = self.edition()
        done = ledger.cli("admit", "--dir", ledger.folder, "--timeout", 2)
        is_refused = done.returncode and self.edition() == before
        self.expect("D71", is_refused, "silent nodes were admitted", done.stderr)
        for seat, host in enumerate(hosts):
            ledger.place(f"shard-{number}-{seat}", host)
        with self.stopped(self.line_up("main")[0], self.line_up(0)[0]):
            self.command("D71", "admit", "--dir", ledger.folder, seconds=60)
        self.scribe.add(number)
        self.command("D74", "wait", seconds=HEALS_S)
        self.api.reload()
        return ledger.members(number)

    def use_an_old_folder(self):
        """A copy of the operator's folder from before the first start must not give out a used name."""
        folder, node = self.folder / "old-folder", self.line_up(0)[1]
        shutil.copytree(self.ledger.unused_copy, folder)
        words = ["relocate", "--dir", folder, "--node", node, "--address", "10.98.0.9"]
        done = self.ledger.cli(*words)
        self.expect("D75", done.returncode, "a node that runs was relocated", done.stdout)
        hosts = ",".join(f"10.98.0.{it}" for it in range(1, 6))
        self.command("D75", "prepare", "--dir", folder, "--committee", hosts)
        is_new = (folder / f"nodes/shard-{len(SHARDS) + 1}-0").exists()
        self.expect("D75", is_new, "an old folder prepared a shard that exists")

    @second("D22")
    def growing(self):
        """A fourth shard gets its share of the buckets, from a rebalance that is cut short."""
        self.is_rebalancing = self.have_probes_moved = True
        members = self.add_a_shard()
        self.use_an_old_folder()
        before = self.homes()
        self.kill(*members[:3])
        done = self.ledger.cli("rebalance", "--timeout", 3)
        is_still = done.returncode and self.homes() == before
        self.expect("D73 D65", is_still, "buckets were sent to a silent shard", done.stdout)
        self.start(*members[:3])
        self.command("", "wait", seconds=HEALS_S)
        with self.ledger.begin("rebalance") as run:
            self.within(25, lambda: self.homes() != before)
            self.kill(leader := self.line_up(len(SHARDS))[0])
            self.lose_power(self.line_up(random.choice(SHARDS))[:1])
            run.kill()
        self.start(leader)
        self.command("D21 D73", "rebalance", seconds=60)
        share = len(before) // (len(SHARDS) + 1)
        is_even = self.within(10, lambda: set(Counter(self.homes()).values()) == {share})
        self.expect("D73", is_even, "the shards are uneven", Counter(self.homes()))
        moved = sum(old != new for old, new in zip(before, self.homes()))
        self.expect("D73", moved == share, "more buckets moved than had to", moved)
        self.is_rebalancing = False

    @second("D20 D48 D74")
    def all_prune_and_lose_disks_and_power(self):
        """Now the shards get the retention too, and a member comes back at another address."""
        committees = list(self.ledger.status())
        self.scribe.save_books(compare=True)
        self.record.write("retention", blocks=RETENTION)
        self.ledger.shard_flags += ["--set", f"disk.retention_blocks={RETENTION}"]
        self.ledger.shard_flags += ["--set", "block.key_window_hours=0"]
        self.ledger.insist("policy", "--key-window-hours", 0, "--forget-older-keys")
        self.lose_power(list(self.ledger.argv))
        self.heal()
        with self.stopped(*self.line_up("main")[:2]):
            self.damaged(node := self.line_up(random.choice(SHARDS))[0])
            self.ledger.relocate(node)
        self.api.reload()
        for fault in self.empty_two, self.age_two, self.delete_from_two:
            self.heal()
            self.everywhere(fault, committees)
