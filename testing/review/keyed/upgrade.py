"""A ledger that 9ce1192c has used is migrated in place, while a wallet retries."""

import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..ledger import shell
from .callers import Callers
from .cast import MIXED, RICH, SHOPS
from .stories import Storm


class Upgrade:
    def __init__(self, storm: Storm, new: Path) -> None:
        self.storm, self.old, self.new = storm, storm.ledger.kedge, new

    def use_old_ledger(self, callers: Callers) -> None:
        """Afterwards the operator has the new command, and the nodes are still old."""
        ledger, api = self.storm.ledger, self.storm.api
        for turn in range(3):
            for _ in range(100):
                callers.wallet()
            for account in (MIXED, SHOPS[0], *RICH[turn:3]):
                ledger.insist("move", account, "--to", 1 - self.storm.home(account))
        cursor = api.read(None, f"/accounts/{MIXED}/statement?limit=30")["next"]
        self.path = f"/accounts/{MIXED}/statement?limit=30&from={cursor}"
        self.page = api.read(None, self.path)
        ledger.kedge = self.new

    def run_under(self, callers: Callers) -> None:
        """Tellers cannot be set up until the nodes are new, so only the wallet pays meanwhile."""
        with ThreadPoolExecutor(1) as thread:
            paying = thread.submit(callers.repeat, callers.wallet, 0.03)
            try:
                self.run(self.storm)
            finally:
                callers.over.set()
            paying.result()
        callers.over.clear()
        self.storm.record.write("story", name="upgrade")

    def run(self, storm: Storm) -> None:
        ledger, expect = storm.ledger, storm.record.expect
        nodes = random.sample(list(ledger.argv), len(ledger.argv))
        for node in nodes:
            argv = [self.new if it == str(self.old) else it for it in map(str, ledger.argv[node])]
            trial = subprocess.run([*argv, "--check"], check=False, capture_output=True, text=True)
            expect(trial.returncode == 0, "D110", "the trial failed", trial.stderr)
            ledger.argv[node] = argv
        # Against the manual, some go first and meet old colleagues. Some crash at their first start.
        for group in (nodes[:7], nodes[7:]):
            time.sleep(3)
            stopped = time.monotonic()
            ledger.stop(*group, number=random.choice([signal.SIGTERM, signal.SIGKILL]))
            for node in group:
                argv = ledger.argv[node]
                shell(
                    self.new,
                    "migrate",
                    "--config",
                    argv[argv.index("--config") + 1],
                    "--data",
                    ledger.data(node),
                )
            for node in group[::2]:
                ledger.start(node)
                time.sleep(random.uniform(0, 0.2))
                ledger.stop(node)
            storm.start(*group)
        ledger.insist("upgrade")
        storm.callers.wallet()
        pause_s = time.monotonic() - stopped
        expect(pause_s < 30, "B42", "payments were not back in 30 s", pause_s)
        storm.heal()
        expect(storm.api.read(None, "/ledger")["ledger_id"] == storm.api.ledger_id, "B40", "new id")
        before, after = (
            [(it["record"], it["balance"]) for it in page["lines"]]
            for page in (self.page, storm.api.read(None, self.path))
        )
        expect(before and before == after, "B40 B41", "a saved cursor gives other lines", after)
        words = [self.old, "audit", "--cluster", ledger.cluster_file, "--timeout", "60"]
        audit = subprocess.run(words, check=False, capture_output=True, text=True)
        expect(audit.returncode != 0, "B40", "the old command claims an audit", audit.stdout)
