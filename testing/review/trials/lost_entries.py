"""A disaster strikes amid entries between shards, and their callers then follow the manual.

Each leg has a payee of its own, so that payee's balance says how often the leg was paid.
"""

import csv
import itertools
import json
import random
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ..api import until
from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json, insist
from ..statuses.judge import outcome_of
from .stores import store
from .trial import Trial, TrialLedger, payment, tried

PAYERS, FIRST_PAYEE, ACCOUNTS, BALANCE = range(1, 25), 100, 30_000, 10**9
CALLERS = 16


@dataclass
class Entry:
    key: str
    steps: list[Json]
    #: What the old ledger said of it, if anything.
    status: str | None = None

    @property
    def legs(self) -> list[Json]:
        return [it for it in self.steps if "from" in it]

    @property
    def is_doomed(self) -> bool:
        return any("at_most" in it for it in self.steps)


class Callers:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.tellers = trial, trial.tellers
        self.entries: list[Entry] = []
        self.payees = itertools.count(FIRST_PAYEE)
        self.tellers.open_for_trial_accounts()
        self.tellers.token = self.tellers.issue("read,pay,lend")["token"]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(self.opt_in, PAYERS))

    def opt_in(self, payer: int) -> None:
        path, body = f"/v1/accounts/{payer}", {"remote_debits": True}
        entry = insist(partial(self.tellers.call, "deal", "PATCH", path, body, key=new_key()))
        tried(entry["code"] == 200, f"opting in: {entry}")

    def some_entry(self) -> Entry:
        """One in five fails a check in its last visit, in any ledger."""
        payers = random.sample(PAYERS, random.randint(2, 4))
        payers = payers[:1] * 2 if random.random() < 0.2 else payers
        steps = [
            payment(it, next(self.payees), amount=str(random.randint(1, 999))) for it in payers
        ]
        check = {"check": str(random.choice(PAYERS))}
        if (draw := random.random()) < 0.4:
            steps.append(check | ({"at_most": "0"} if draw < 0.2 else {"at_least": "0"}))
        return Entry(new_key(), steps)

    def send(self, entry: Entry) -> Json:
        body = {"steps": entry.steps, "timeout_ms": 3000}
        return self.tellers.call("deal", "POST", "/v1/entries", body, key=entry.key)

    @contextmanager
    def paying(self) -> Iterator[None]:
        def pay() -> None:
            while not over.wait(0.1):
                self.entries.append(entry := self.some_entry())
                entry.status = outcome_of(attempt := self.send(entry)).get("status")
                if not attempt["code"]:
                    return  # The tellers have been stopped.

        over = threading.Event()
        with ThreadPoolExecutor(CALLERS) as threads:
            started = [threads.submit(pay) for _ in range(CALLERS)]
            try:
                yield
            finally:
                over.set()
            for it in started:
                it.result()

    def check_keys(self, is_whole: bool) -> None:
        """Only a partial backup may lack an entry's decision."""

        def said(entry: Entry) -> str:
            read = partial(self.tellers.status, int(entry.steps[0]["from"]), entry.key, None)
            return str(insist(read)["reply"]["detail"])

        false = []
        for entry, detail in zip(self.entries, map(said, self.entries), strict=True):
            lies = ["was carried out" if entry.is_doomed else "had no effect"]
            lies += ["outcome is unknown"] * is_whole
            false += [(entry.steps, detail) for it in lies if it in detail]
        self.trial.expect("D142", not false, "a key's false outcome", (len(false), false))

    def follow_the_manual(self, new: TrialLedger) -> Counter[str]:
        """The steps of "Lost requests with keys". It gives how often each was taken."""

        def make_again(entry: Entry) -> str:
            answer = insist(partial(self.send, entry))["reply"]
            if answer.get("reason") != "restored_ledger":
                return f"resent and {answer.get('transfer', answer)['status']}"
            legs = [
                it
                for it in entry.legs
                if it["to"] in owed and "was carried out" in answer["detail"]
            ]
            for leg in legs:
                paid = insist(partial(self.tellers.pay, new_key(), leg, None))
                tried(paid["code"] == 200, f"payment of a leg: {paid}")
            return "paid by legs" if legs else "kept"

        settled = csv.DictReader((new.folder / "settled.csv").read_text().splitlines())
        owed = {it["payee"] for it in settled if it["outcome"] == "reversed"}
        with ThreadPoolExecutor(32) as threads:
            return Counter(
                threads.map(make_again, [it for it in self.entries if it.status != "declined"])
            )

    def check(self, new: TrialLedger) -> None:
        until(
            lambda: not int(json.loads(new.insist("audit", "--json"))["in_flight"]), "the credits"
        )
        rows = csv.DictReader(new.insist("export", "--all").splitlines())
        gains = {it["account"]: int(it["own_balance"]) - BALANCE for it in rows}
        due = dict.fromkeys(map(str, PAYERS), 0)
        twice, wrong = [], []
        for entry in self.entries:
            times = [gains[it["to"]] / int(it["amount"]) for it in entry.legs]
            twice += [(entry, times)] * (max(times) > 1)
            wrong += [(entry, times)] * (set(times) != {not entry.is_doomed})
            for leg in entry.legs:
                due[leg["from"]] -= gains[leg["to"]]
        self.trial.expect("D143", not twice, "a leg was paid twice", (len(twice), str(twice[:2])))
        self.trial.expect("D143", not wrong, "an entry is not whole", (len(wrong), str(wrong)))
        off = {it: gains[it] - change for it, change in due.items() if gains[it] != change}
        self.trial.expect("B1 D143", not off, "payers did not pay what payees have", off)
        audit = new.cli("audit")
        self.trial.expect("B7", not audit.returncode, "the restored audit failed", audit.stderr)


def move_payers(trial: Trial) -> None:
    for payer in random.sample(PAYERS, 4):
        trial.ledger.insist("move", payer, "--to", random.randrange(3))


def restore_after(trial: Trial, disaster: Callable[[], Path], **settings: Json) -> None:
    """`disaster` runs under load, after a whole backup, and gives the backup to restore."""
    with trial.running(3, ACCOUNTS, "", block={"interval_ms": 250}, **settings) as old:
        callers, tellers = Callers(trial), trial.tellers
        with callers.paying():
            move_payers(trial)
            time.sleep(3)
            old.insist("backup", trial.folder / "backups/nightly")
            time.sleep(4)
            backup = disaster()
    new = tellers.ledger = TrialLedger(trial.kedge, trial.folder / "restored")
    flags = ["--partial"] if backup.suffix == ".partial" else []
    try:
        new.open(2, make=("restore", "--rehearsal", *flags, "--genesis", old.genesis, backup))
        key = tellers.folder.with_name("custodian.key")
        new.insist("teller", "init", tellers.folder, "--key", key, "--rows", 1)
        new.insist("teller", "accept-restore", "--config", tellers.folder)
        tellers.token = tellers.issue("read,pay")["token"]
        list(map(tellers.start, NAMES))
        callers.check_keys(is_whole=not flags)
        print(len(callers.entries), "entries:", dict(steps := callers.follow_the_manual(new)))
        tried(steps["kept"] and steps.total() > steps["kept"], "entry on each side of the backup")
        callers.check(new)
    finally:
        tellers.processes.close()
        new.close()


def lose(trial: Trial, *committees: int | str) -> Path:
    ledger = trial.ledger
    ledger.stop(*(nodes := [it for each in committees for it in ledger.members(each)]))
    for node in nodes:
        shutil.rmtree(ledger.data(node))
    time.sleep(2)
    trial.tellers.processes.stop(*NAMES)
    done = ledger.cli("backup", trial.folder / "backups/last", "--timeout", 10)
    tried((saved := trial.folder / "backups/last.partial").exists(), f"backup: {done.stderr}")
    return saved


def entries_outlive_a_whole_backup(trial: Trial) -> None:
    """The blocks that decided the older entries have left the disks."""
    restore_after(trial, lambda: trial.folder / "backups/nightly", objects=store(trial))


def entries_lose_a_shard(trial: Trial) -> None:
    """It comes from the earlier backup, so it is seconds behind the others."""
    restore_after(trial, lambda: lose(trial, random.randrange(3)))


def entries_lose_two_shards(trial: Trial) -> None:
    restore_after(trial, lambda: lose(trial, *random.sample(range(3), 2)))


def entries_lose_a_shard_after_moves(trial: Trial) -> None:
    """A shard that has had one of its buckets since the earlier backup goes back too."""

    def disaster() -> Path:
        move_payers(trial)
        time.sleep(2)
        return lose(trial, random.randrange(3))

    restore_after(trial, disaster)


def entries_lose_every_disk(trial: Trial) -> None:
    """Each shard comes from the store, at its own last final block."""
    restore_after(trial, lambda: lose(trial, "main", 0, 1, 2), objects=store(trial))


TRIALS = [entries_outlive_a_whole_backup, entries_lose_a_shard, entries_lose_two_shards]
TRIALS += [entries_lose_a_shard_after_moves, entries_lose_every_disk]
