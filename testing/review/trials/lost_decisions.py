"""A rebuilt shard decides otherwise than the lost one did. No teller may have told the lost decision."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from ..api import until
from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json, insist
from ..statuses.judge import outcome_of
from .stores import rebuild, store
from .trial import Trial, payment, tried

#: Even accounts are on shard 0, which is rebuilt.
PAYER, BALANCE = 5, 10**9


class Desk:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.tellers = trial, trial.tellers
        self.tellers.open_for_trial_accounts()
        self.tellers.token = self.tellers.issue("read,pay,refund,freeze,lend")["token"]
        #: The call that has each key, and every status that a teller has given for it.
        self.calls: dict[str, Callable[..., Json]] = {}
        self.said: dict[str, set[str]] = {}

    def patch(self, account: int, stage: str = "settled", **change: object) -> None:
        path, body = f"/v1/accounts/{account}", change | {"wait_for": stage}
        entry = insist(partial(self.tellers.call, "deal", "PATCH", path, body, key=new_key()))
        tried(entry["code"] == 200, f"change of the account: {entry}")

    def send(self, key: str, path: str, body: Json) -> None:
        def call(stage: str, teller: str | None = None, timeout_ms: int = 4000) -> Json:
            waits = {"wait_for": stage, "timeout_ms": timeout_ms}
            return self.tellers.call("deal", "POST", path, body | waits, key=key, teller=teller)

        self.calls[key], self.said[key] = call, set()
        tried(insist(partial(call, "acknowledged"))["code"] == 200, f"acknowledgement of {key}")

    def pay(self, payee: int) -> None:
        self.send(f"to-{payee}", "/v1/transfers", payment(PAYER, payee))

    def balance(self, account: int) -> int:
        return int(insist(partial(self.tellers.balance, account))["reply"]["balance"]) - BALANCE

    def ask_all(self) -> None:
        for key, call in self.calls.items():
            for teller in NAMES:
                by_key = self.tellers.status(PAYER, key, None, teller=teller)
                path = f"/v1/transfers/{outcome_of(by_key).get('id')}"
                answers = [by_key, self.tellers.call(None, "GET", path, teller=teller)]
                answers += [call(stage, teller, 200) for stage in ("credited", "settled")]
                self.said[key] |= {outcome_of(it).get("status", "in_flight") for it in answers}

    def check(self, due: dict[str, str]) -> None:
        for key, call in self.calls.items():
            end = outcome_of(insist(partial(call, "settled")))["status"]
            holds = self.said[key] <= {"in_flight", end}
            self.trial.expect("D131", holds, "taken back", (key, sorted(self.said[key]), end))
            tried(end == due[key], f"{due[key]} {key}")


@contextmanager
def running(trial: Trial) -> Iterator[Desk]:
    with trial.running(2, objects=store(trial)):
        yield Desk(trial)


def decisions_are_lost(trial: Trial) -> None:
    """One entry is paid and then declined, and one the other way round."""
    with running(trial) as desk:
        desk.patch(6, remote_debits=True)
        trial.ledger.insist("proof-cost", 60_000, "--shard", 0)
        desk.patch(4, "acknowledged", remote_debits=True)
        desk.patch(6, "acknowledged", frozen=True)
        for other in (6, 4):
            steps = [payment(PAYER, 7), payment(other, 8)]
            desk.send(f"with-{other}", "/v1/entries", {"steps": steps})
        until(lambda: desk.balance(8) == 1, "the decisions")
        desk.ask_all()
        rebuild(trial, 0)
        desk.ask_all()
        desk.check({"with-4": "declined", "with-6": "credited"})
        changes = [desk.balance(it) for it in (PAYER, 4, 6, 7, 8)]
        trial.expect("D138", changes == [-1, 0, -1, 1, 1], "wrong balances", changes)


def room_under_a_max_is_lost(trial: Trial) -> None:
    """Three payees make room: by paying, by raising their `max`, and by removing it."""
    with running(trial) as desk:
        for payee in (4, 6, 8):
            desk.patch(payee, max=str(BALANCE))
        trial.ledger.insist("proof-cost", 60_000, "--shard", 0)
        insist(partial(desk.tellers.pay, "room", payment(4, 10, wait_for="acknowledged")))
        desk.patch(6, "acknowledged", max=str(BALANCE + 1))
        desk.patch(8, "acknowledged", max=None)
        for payee in (4, 6, 8, 12):
            desk.pay(payee)
        until(lambda: desk.balance(12) == desk.balance(8) == 1, "the credits")
        desk.ask_all()
        rebuild(trial, 0)
        desk.check({f"to-{it}": "returned" for it in (4, 6, 8)} | {"to-12": "credited"})


def a_max_overtakes_a_lost_credit(trial: Trial) -> None:
    """The credit has been told, and the rebuilt shard is asked for a `max` before it has it again."""
    with running(trial) as desk, ThreadPoolExecutor(1) as thread:
        (ledger := trial.ledger).insist("proof-cost", 60_000, "--shard", 0)
        desk.pay(4)
        until(lambda: desk.balance(4) == 1, "the credit")
        desk.ask_all()
        tried("credited" in desk.said["to-4"], "status of the credit")
        ledger.cut(ledger.members(1), ledger.members(0))
        rebuild(trial, 0, waits=False)
        tried(desk.balance(4) == 0, "lost credit")
        change = thread.submit(desk.patch, 4, "acknowledged", max=str(BALANCE))
        time.sleep(5)
        for node in ledger.members(1):
            ledger.mend(node)
        change.result()
        desk.check({"to-4": "credited"})


def a_rebuilt_shard_decides_for_movers(trial: Trial) -> None:
    """It sends on legs that it has not debited, of payers who have lived there."""
    with running(trial) as desk:
        (ledger := trial.ledger).insist("pay", 4, 6, 1, "--wait", "final")
        rebuild(trial, 0)
        for _ in range(15):  # The other shard's heights pass that of the rebuild.
            ledger.insist("pay", 5, 7, 1, "--wait", "final")
        for payer, homes in {9: [], 10: [1], 11: [0, 1]}.items():
            for home in homes:
                ledger.insist("move", payer, "--to", home)
                for teller in NAMES:
                    path = f"/v1/accounts/{payer}/statement"
                    insist(partial(desk.tellers.call, None, "GET", path, teller=teller))
            body = {"steps": [payment(payer, payee := 2 * payer + 101), {"check": "4"}]}
            send = partial(desk.tellers.call, "deal", "POST", "/v1/entries", body, key="entry")
            read = partial(desk.tellers.call, None, "GET", f"/v1/accounts/{payee}/statement")
            ids = [insist(send)["reply"]["legs"][0]["leg_id"]]
            ids += [insist(partial(read, teller=it))["reply"]["lines"][0]["leg_id"] for it in NAMES]
            trial.expect("D141", len(set(ids)) == 1, "a leg has two ids", ids)


TRIALS = [decisions_are_lost, room_under_a_max_is_lost, a_max_overtakes_a_lost_credit]
TRIALS += [a_rebuilt_shard_decides_for_movers]
