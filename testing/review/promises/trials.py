"""Stories of the commands that make ledgers and try them."""

import csv
import json
import signal
import subprocess
from collections import Counter

from ..api import until
from ..ledger import DevLedger, is_running
from .stage import Stage, second
from .timing import nap


class Trials(Stage):
    def start_dev(self, dev):
        log = dev.folder.with_suffix(".log")
        words = ["dev", "--dir", dev.folder, "--accounts", 40, "--balance", 2000, "--proof-ms", 30]
        with log.open("w") as file:
            # A program in the background may have been told to ignore Ctrl-C.
            run = subprocess.Popen(["env", "--default-signal=INT", *dev.command(*words)],
                                   stdout=file, stderr=file)  # fmt: skip
        dev.children.append(run)
        until(lambda: "\nready" in "\n" + log.read_text(), "`kedge dev`")
        dev.argv.clear()
        dev.meet()
        return run

    def standings(self, dev):
        """Once nothing is in flight, and nothing changes."""

        def export():
            rows = [it.split(",") for it in dev.insist("export").split()[1:]]
            return {int(it[0]): (int(it[1]), int(it[2])) for it in rows}

        def at_rest():
            found = export()
            nap(1.5, 1.5)
            is_empty = json.loads(dev.insist("audit", "--json"))["in_flight"] == "0"
            return is_empty and found == export() and found

        return until(at_rest, "a ledger at rest")

    def bench_under_fire(self, dev):
        """Its file of outcomes must account for every balance and nonce."""
        before, path = self.standings(dev), self.folder / "outcomes.csv"
        words = ["bench", "--workload", "scatter", "--rate", 200, "--seconds", 12]
        with dev.begin(*words, "--give-up-ms", 700, "--outcomes", path):
            for count in 1, 3, 2:
                nap(1, 2)
                leader = until(lambda: dev.status()[0]["leader"], "a leader")
                dev.stop(*(victims := sorted(dev.members(0), key=lambda it: it != leader)[:count]))
                nap(1.5, 2)
                for it in victims:
                    dev.start(it)
        rows, due = list(csv.DictReader(path.open())), {it: list(before[it]) for it in before}
        for it in rows:
            payer, payee, amount = (int(it[key]) for key in ("from", "to", "amount"))
            due[payer][1] += it["outcome"] != "refused"
            if it["outcome"] == "credited":
                due[payer][0] -= amount
                due[payee][0] += amount
        outcomes, after = Counter(it["outcome"] for it in rows), self.standings(dev)
        self.tried(outcomes["credited"], f"payments were credited, of {dict(outcomes)}")
        self.expect("D65", not outcomes["unknown"], "the bench never learned an outcome", outcomes)
        # It may cancel the nonce of a payment that it gives up.
        wrong = {it: [due[it], after[it]] for it in due
                 if due[it][0] != after[it][0] or due[it][1] > after[it][1]}  # fmt: skip
        self.expect("D65", outcomes["unknown"] or not wrong, "the bench misreported", wrong)
        return after

    def crowd_a_zone(self):
        for places, is_sound in [("a@x b@x c@y d@y e@z", True), ("a@x b@x c@x d@y e@z", False),
                                 ("a@x a@y a@z d@y e@z", False), ("a@x b@x c@y d@y e", False)]:  # fmt: skip
            main = [f"main-{it}" for it in "a@x b@x c@y d@y e@z".split()]
            path, folder = self.folder / "zones.toml", self.folder / places.replace(" ", "-")
            path.write_text(f"main = {json.dumps(main)}\nshards = [{json.dumps(places.split())}]\n")
            done = self.ledger.cli("init", path, "--allow-no-store", "--dir", folder)
            self.expect("D81", (not done.returncode) == is_sound, "zones were misjudged", places)

    @second("", is_apart=True)
    def a_trial_ledger(self):
        """`kedge dev` is benched while its members die, stopped with Ctrl-C, and run again."""
        self.crowd_a_zone()
        dev = DevLedger(self.ledger.kedge, self.folder / "dev")
        try:
            run = self.start_dev(dev)
            standings = self.bench_under_fire(dev)
            run.send_signal(signal.SIGINT)
            have_ended = self.within(25, lambda: not any(map(is_running, dev.pids.values())))
            if self.expect("D80", have_ended, "Ctrl-C left a node running"):
                run.wait()
                self.start_dev(dev)
                self.expect("D80", self.standings(dev) == standings, "it resumed another ledger")
        finally:
            dev.close()
