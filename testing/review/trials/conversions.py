"""The ledger takes over overdrafts that a lender has funded, while their customers pay."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json, insist
from ..statuses import stories
from .stores import store
from .trial import Trial, payment, tried

LENDERS, SHOP, BALANCE, CUSTOMERS = [901, 902, 903], 904, 10**9, 36


@dataclass
class Customer:
    account: int
    lender: int
    limit: int
    balance: int = 0


class Bank:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.tellers = trial, trial.tellers
        self.open_tellers()

    def open_tellers(self) -> None:
        self.tellers.open_for_trial_accounts()
        self.tellers.token = self.tellers.issue("read,pay,open,lend,freeze")["token"]

    def patch(self, customer: Customer, key: str, **change: str) -> Json:
        path = f"/v1/accounts/{customer.account}"
        return insist(partial(self.tellers.call, "deal", "PATCH", path, change, key=key))

    def read(self, account: int) -> Json:
        found: Json = insist(partial(self.tellers.balance, account, None))["reply"]
        return found

    def pay(self, customer: Customer, amount: int) -> int:
        """The customer is paid if `amount` is below zero."""
        ends = (customer.account, SHOP) if amount > 0 else (SHOP, customer.account)
        body = payment(*ends, amount=str(abs(amount)))
        code = int(insist(partial(self.tellers.pay, new_key(), body, None))["code"])
        customer.balance -= amount * (code == 200)
        return code

    def open(self, number: int) -> Customer:
        """One in three owes more than a limit that has since been lowered."""
        call = partial(self.tellers.call, None, "POST", "/v1/accounts", {"name": f"c{number}"})
        customer = Customer(int(insist(call)["reply"]["id"]), random.choice(LENDERS), 5000 + number)
        self.set_limit(customer, customer.limit)
        self.pay(customer, random.randint(3000, 5000))
        if number % 3 == 0:
            self.set_limit(customer, 2000)
        return customer

    def set_limit(self, customer: Customer, limit: int) -> None:
        entry = self.patch(customer, new_key(), limit=str(limit), lender=str(customer.lender))
        tried(entry["code"] == 200, f"limit: {entry}")
        customer.limit = limit

    def allow_debts(self) -> None:
        """Lanes that may lend need a folder of their own."""
        self.trial.ledger.insist("allow-debts")
        self.tellers.processes.stop(*NAMES)
        self.tellers.folder = self.tellers.folder.with_name("lending-tellers")
        self.tellers.rights.append("--credit")
        self.open_tellers()

    def shop(self, customer: Customer, over: threading.Event) -> None:
        """Nobody else pays from its account, so each payment has one right outcome."""
        while not over.wait(0.2):
            room = customer.balance + customer.limit
            amount = random.choice([room, room + 1, room // 3, -700]) if room > 3 else -700
            before, code = customer.balance, self.pay(customer, amount)
            due = 402 if amount > max(room, 0) else 200
            got = (str(customer), before, amount, code)
            self.trial.record.expect(code == due, "D144 D116", "a payment's wrong outcome", got)

    def convert(self, customer: Customer, lent: str, delay_s: float) -> None:
        """Two keys race, and each is sent twice at once."""
        time.sleep(delay_s)
        send = partial(self.patch, customer, lender=str(customer.lender), lent=lent)
        with ThreadPoolExecutor(4) as threads:
            answers = list(threads.map(send, [new_key(), new_key()] * 2))
        got = [(it["code"], it["reply"].get("reason"), it["reply"].get("limit")) for it in answers]
        limits = {limit for code, _, limit in got if code == 200}
        holds = limits == {str(customer.limit)}
        self.trial.record.expect(holds, "D144", "a conversion failed or changed a limit", got)

    def check(self, customer: Customer) -> None:
        """It then repays its debt, and gives its limit up."""
        shown = self.read(customer.account)
        got = [shown["balance"], shown["limit"], shown.get("lent")]
        holds = got == [str(customer.balance), str(customer.limit), None]
        self.trial.record.expect(holds, "D144", "a customer's figures changed", (shown, got))
        self.pay(customer, min(-1, customer.balance))
        self.patch(customer, new_key(), min="0")


def overdrafts_are_converted(trial: Trial) -> None:
    """Meanwhile buckets move, tellers and leaders crash, and each shard may be rebuilt."""
    with trial.running(2, objects=store(trial), block={"interval_ms": 250}) as ledger:
        bank, over = Bank(trial), threading.Event()
        with ThreadPoolExecutor(2 * CUSTOMERS) as threads:
            customers = list(threads.map(bank.open, range(CUSTOMERS)))
            loans = [bank.read(it.account)["lent"] for it in customers]
            trial.movers = [it.account for it in customers] + LENDERS
            bank.allow_debts()
            refused = bank.patch(customers[1], new_key(), limit="9000")["reply"].get("reason")
            trial.expect("D144", refused == "funded_line", "a funded line was raised", refused)
            shopping = [threads.submit(bank.shop, it, over) for it in customers]
            try:
                delays = (it * 1.2 for it in range(CUSTOMERS))
                converting = threads.map(bank.convert, customers, loans, delays)
                for story in (stories.rebuild, stories.moves, stories.tellers_fail) * 2:
                    story(trial)
                stories.crashes(trial)
                list(converting)
            finally:
                over.set()
            for it in shopping:
                it.result()
            lenders = [int(bank.read(it)["balance"]) - BALANCE for it in LENDERS]
            trial.expect("D144", not any(lenders), "a lender was not repaid just once", lenders)
            list(threads.map(bank.check, customers))
        total = int(bank.read(SHOP)["balance"]) + sum(it.balance for it in customers)
        trial.expect("B1", total == BALANCE, "money was made or lost", total)
        audit = ledger.cli("audit", "--json")
        holds = not audit.returncode and not int(json.loads(audit.stdout).get("lent", 0))
        trial.expect("B7 D144", holds, "a loan is left over", audit.stdout or audit.stderr)


TRIALS = [overdrafts_are_converted]
