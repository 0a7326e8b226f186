"""Backups are taken while entries travel, and each is then restored."""

import csv
import json
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

from ..api import load
from ..keyed.tellers import NAMES, Json, Tellers, insist
from ..trials.trial import Trial, TrialLedger, tried
from .callers import FUNDS
from .rules import subject


def backup(trial: Trial) -> None:
    time.sleep(2)
    trial.ledger.insist("backup", trial.folder / f"backup-{time.monotonic_ns()}")


def check_restore(trial: Trial, backup: Path) -> None:
    """Each loner's accounts must be as the last entry that the new tellers call carried out left them."""
    entries = list(map(json.loads, load(trial.folder.parent)))
    histories = defaultdict(list)
    for it in (it for it in entries if it["call"] == "request" and "due" in it):
        histories[min(it["due"]["before"])].append(it)
    home = backup.with_name(f"restored-{backup.name}")
    home.mkdir()
    new = TrialLedger(trial.kedge, home / "ledger")
    tellers = Tellers(new, trial.record)
    try:
        new.open(
            1,
            make=(
                "restore",
                "--rehearsal",
                "--backup-only",
                "--genesis",
                trial.ledger.genesis,
                backup,
            ),
        )
        rows = csv.DictReader(new.insist("export", "--all", "--at", 0).splitlines())
        balances = {it["account"]: int(it["own_balance"]) for it in rows}
        audit = new.cli("audit")
        trial.expect("B7", audit.returncode == 0, "the restored audit failed", audit.stderr)
        tellers.open(bytes.fromhex((trial.folder / "custodian.key").read_text()))
        new.insist("teller", "accept-restore", "--config", tellers.folder)
        tellers.processes.stop(*NAMES)
        list(map(tellers.start, NAMES))
        for history in histories.values():
            check_loner(trial, tellers, history, balances)
    finally:
        tellers.processes.close()
        new.close()
    tried(len((new.folder / "settled.csv").read_text().splitlines()) > 1, "money in flight")
    gain = sum(balances[it["account"]] - FUNDS for it in entries if it["call"] == "account")
    trial.expect("B1 D142", gain == 0, "a restore made or lost money", gain)


def check_loner(
    trial: Trial, tellers: Tellers, history: list[Json], balances: dict[str, int]
) -> None:
    """A caller leaves out a key that is called carried out, and sends any other again."""

    def said(request: Json) -> str:
        payer = int(subject(request["steps"][0]))
        return str(insist(partial(tellers.status, payer, request["key"], None))["reply"]["detail"])

    details = list(map(said, history))
    known = [at for at, it in enumerate(details) if "restored" in it]
    if known and known[-1] + 1 < len(history):
        last, following = history[known[-1]]["due"], history[known[-1] + 1]["due"]
        restored = {it: balances[it] for it in last["before"]}
        got = (restored, last, details[known[-1]])
        trial.expect("D142", restored == following["before"], "the keys belie the balances", got)
        has_paid = last["before"] != following["before"]
        is_true = "was carried out" in details[known[-1]] or not has_paid
        trial.expect("D142", is_true, "a paid key is said to have had no effect", got)
    for at in known[:-1]:
        outcome = history[at]["due"]["outcome"]
        is_false = (
            bool(outcome) and isinstance(outcome[0], str) and "was carried out" in details[at]
        )
        is_false &= history[at]["due"]["before"] == history[at + 1]["due"]["before"]
        trial.record.expect(not is_false, "D142", "a decline is called carried out", history[at])
