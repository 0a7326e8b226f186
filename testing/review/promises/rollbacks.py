"""More than two disks of a committee are empty or old. It must serve nobody, and say why.

Each story has a ledger of its own, and ends with the true disks put back.
"""

import shutil
import time
from contextlib import contextmanager

from .apart import Apart
from .cast import PATIENT, SHARDS
from .stage import HEALS_S, second
from .timing import at_once


class Rollbacks(Apart):
    @contextmanager
    def other_disks(self, nodes, are_old):
        """The nodes are stopped, and left so, with their copies or with nothing."""
        self.kill(*nodes)
        for disk in map(self.ledger.data, nodes):
            disk.rename(f"{disk}.true")
        if are_old:
            self.put_back_disks(nodes)
        yield
        self.kill(*nodes)
        self.empty(*nodes)
        for disk in map(self.ledger.data, nodes):
            disk.with_name(f"{disk.name}.true").rename(disk)

    def shut_out(self, nodes):
        """Until their links have been given up, what is sent to them would arrive once they are mended."""
        self.part(nodes, set(self.ledger.argv) - set(nodes))
        time.sleep(self.limit(4) * bool(nodes))

    def serve_nobody(self, members, seconds):
        def ask(node):
            question = {"cut": {}} if "main" in node else {"account": PATIENT}
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                entry = self.rpc.call(None, "Node/Ask", question, node=node, timeout=1)
                is_silent = entry["outcome"] != "answered"
                got = [node, str(entry["reply"])[:160]]
                if not self.expect("B6 B11", is_silent, "old or empty disks served", got):
                    return
                time.sleep(0.2)

        at_once(ask, members)

    def see_alarms(self, committee, word):
        def all_say_so():
            found = self.said(committee).values()
            return sum(any(word in alarm for alarm in it["alarms"]) for it in found) == 5

        is_said = self.within(HEALS_S, all_say_so)
        self.expect("D63", is_said, f"not all five say `{word}`", is_said or self.report())

    @second("D27 D88", is_apart=True)
    def old_disks_beside_a_member_that_stayed_up(self):
        """A payment becomes final without it. Four go back, and reach it but not the main shard."""
        *old, hermit = members = self.line_up(0)
        self.pay(stage="final")
        self.copy_disks(old)
        others = [it for it in self.ledger.argv if it not in members]
        self.shut_out([hermit])
        reference = self.pay(stage="final")
        with self.other_disks(old, are_old=True):
            self.mend(self.ledger.argv)
            self.part(members, others)
            self.start(*old)
            self.serve_nobody(members, 10)
            logs = [it.read_bytes() for it in self.files(hermit, "log-*")]
            self.tried(int(not any(reference in it for it in logs)), "member missed the payment")
            self.mend(self.ledger.argv)
            self.see_alarms(0, "halted")
            self.serve_nobody(members, 1)
            self.kill(hermit)
            self.empty(hermit)
        self.start(*members)

    @second("D27 D92", is_apart=True)
    def a_false_word_that_it_never_started(self):
        """All twenty disks are empty, and only one member of each committee has kept its mark."""
        ledger, nodes = self.ledger, list(self.ledger.argv)
        self.pay(stage="final")
        with self.other_disks(nodes, are_old=False):
            for it in (it for it in nodes if not it.endswith("-3")):
                shutil.rmtree(ledger.folder / "machines" / ledger.hosts[it] / "state", True)
            self.start(*nodes)
            self.within(HEALS_S, lambda: all(self.fetch(it, "/livez")[0] for it in nodes))
            for folder in ledger.unused_copy, ledger.folder:
                done = ledger.cli("bootstrap", "--dir", folder, "--never-started", "--timeout", 5)
                self.expect("D65", done.returncode, "a used ledger was started again", done.stdout)
            for it in nodes:  # Past the command's own check.
                if it.endswith("-3"):
                    self.rpc.instruct(it, {"bootstrap": {}})
            self.serve_nobody([it for it in nodes if it.startswith(("main", "shard-0"))], 4)
        down = ledger.members(1)[:3]
        self.start(*(it for it in nodes if it not in down))
        done = ledger.cli("bootstrap", "--dir", ledger.folder, "--timeout", 5)
        self.expect("D79", done.returncode, "bootstrap succeeded with a shard down", done.stdout)
        self.start(*down)

    def amend_behind_copies(self, hermits):
        """The main shard's disks are copied at rest, and then the roster is amended."""
        main = self.ledger.members("main")
        self.pay(stage="credited")

        def is_at_rest():
            before = self.main_height()
            time.sleep(self.limit(4))
            return self.main_height() == before and before

        last = self.within(25, is_at_rest)
        old = self.edition()
        self.copy_disks(main)
        self.shut_out(hermits)
        # `kedge revoke` would tell the hermits too, through their clients' ports.
        made = self.amend(self.api.operator_key(), old + 1, 46)
        self.tried(int(made == "made"), "amendment was confirmed")

        def have_heard():
            said = {name: it for each in SHARDS for name, it in self.said(each).items()}
            return sum(it["edition"] == old + 1 for it in said.values()) == 15 - len(hermits)

        self.tried(int(self.within(25, have_heard)), "amendment was heard of")
        time.sleep(5)
        self.tried(int(self.main_height() == last + 1), "main block, and no other, was made since the copy")
        return main

    @second("B6 D27", is_apart=True)
    def main_disks_go_back_across_an_amendment(self):
        with self.other_disks(main := self.amend_behind_copies([]), are_old=True):
            self.pay()
            self.start(*main)
            self.serve_nobody(main, 6)
            self.see_alarms("main", "halted")
        self.start(*main)

    @second("B6 D27", is_apart=True)
    def main_disks_go_back_and_hear_first_from_laggards(self):
        """One member of each shard has missed the amendment, and the old disks reach only those."""
        hermits = [self.line_up(it)[4] for it in SHARDS]
        with self.other_disks(main := self.amend_behind_copies(hermits), are_old=True):
            informed = [it for it in self.ledger.argv if it not in main + hermits]
            self.mend(main)
            self.part(main, informed)
            self.mend(hermits)
            self.ledger.cut(hermits, informed)
            self.start_roll_calls(*main)
            self.mend(hermits)
            for it in informed:
                self.mend([it])
                self.ledger.cut([it], main)
            self.serve_nobody(main, 10)
            self.mend(self.ledger.argv)
            self.see_alarms("main", "halted")
        self.start(*main)
