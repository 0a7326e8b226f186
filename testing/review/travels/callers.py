"""Callers who send entries over shared accounts, or alone over their own, and ask every teller."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any

from ..keyed.callers import new_key
from ..keyed.tellers import Json, Tellers, insist
from ..statuses.judge import outcome_of
from .rules import predict, some_steps, subject

#: It funds the others. Each starts with `FUNDS`, so that many entries lack money.
BANK, FUNDS = "900", 2000
RIVALS, LONERS = 10, 6
OPTED_IN: Json = {"remote_debits": True}
#: The meddler's changes: what bars an account, and what lifts that.
CHANGES: list[tuple[Json, Json]] = [
    ({"remote_debits": False}, OPTED_IN),
    ({"frozen": True}, {"frozen": False}),
    ({"closed": True}, {"closed": False}),
    ({"max": "0"}, {"max": None}),
]


class Callers:
    def __init__(self, tellers: Tellers, has_debts: bool) -> None:
        self.tellers, self.record, self.over = tellers, tellers.record, threading.Event()
        actions = "read,pay,cancel,refund,open,freeze,lend,events" + ",force" * has_debts
        tellers.token = tellers.issue(actions)["token"]
        self.has_debts = has_debts
        self.terms: dict[str, Json] = {}
        #: The payer, key and call of every request.
        self.sent: list[tuple[str, str, Callable[..., Json]]] = []
        #: The legs that any answer has shown, whatever became of them.
        self.legs: list[Json] = []
        debtor = OPTED_IN | {"min": "-1500"} if has_debts else OPTED_IN
        capped = OPTED_IN | {"max": "2500"}
        with ThreadPoolExecutor(16) as threads:

            def open_all(*terms: Json) -> list[str]:
                return list(threads.map(self.open, terms))

            self.fickle = open_all(*[OPTED_IN] * 3)
            self.pool = self.fickle + open_all(*[OPTED_IN] * 6, debtor, debtor, capped, capped, {})
            self.pool += [self.open(OPTED_IN, parent) for parent in self.pool[3:5]]
            #: Each rival has a payee of its own, which only ever gains.
            self.sinks = open_all(*[{}] * RIVALS)
            self.estates = [open_all(*[OPTED_IN] * 3, debtor, {}) for _ in range(LONERS)]

    def ask(self, call: str | None, path: str, **about: Any) -> Json:
        return insist(partial(self.tellers.call, call, "GET", f"/v1/{path}", **about))

    def patch(self, account: str, body: Json) -> Json:
        call = partial(self.tellers.call, "deal", "PATCH", f"/v1/accounts/{account}", body)
        entry = insist(partial(call, key=new_key()))
        if entry["code"] != 200:
            raise RuntimeError(f"an account was not changed: {entry}")
        return entry

    def open(self, terms: Json, parent: str | None = None) -> str:
        """An account opts in at its opening, and a sub-account afterwards."""
        body: Json = {"name": random.randbytes(5).hex()}
        body |= {"parent": parent} if parent else {"remote_debits": "remote_debits" in terms}
        account = str(
            insist(partial(self.tellers.call, None, "POST", "/v1/accounts", body))["reply"]["id"]
        )
        if rest := {name: it for name, it in terms.items() if name not in body}:
            self.patch(account, rest)
        self.terms[account] = terms
        self.record.write("account", account=account, terms=terms)
        step = {
            "from": BANK,
            "to": account,
            "amount": str(FUNDS),
            "reference": random.randbytes(6).hex(),
        }
        insist(self.request([step])[1])
        return account

    def request(
        self, steps: list[Json], path: str = "entries", **about: Any
    ) -> tuple[str, Callable[..., Json]]:
        """Its key, and one attempt at it."""
        key, payer = new_key(), subject(steps[0])
        body = about.pop("body", None) or {"steps": steps}
        body |= {"metadata": {"of": steps[-1].get("reference", "")}} | about.pop("more", {})
        self.record.write("request", key=key, steps=steps, **about)

        def send(stage: str = "settled") -> Json:
            waits = {"wait_for": stage, "timeout_ms": random.choice([100, 4000, 4000, 20_000])}
            entry = self.tellers.call("deal", "POST", f"/v1/{path}", body | waits, key=key)
            if "steps" in body and payer != BANK:
                outcome = outcome_of(entry)
                legs = enumerate(outcome.get("legs", []))
                self.legs += [it | {"entry": outcome["id"], "at": at} for at, it in legs]
            return entry

        self.sent.append((payer, key, send))
        return key, send

    def balance(self, account: str, call: str | None = None) -> int:
        return int(self.ask(call, f"accounts/{account}", account=account)["reply"]["balance"])

    def follow(
        self, threads: ThreadPoolExecutor, steps: list[Json], sink: str | None, **about: Any
    ) -> None:
        """Sends it twice at once, and polls its key until it is settled."""
        (key, send), has_ended = self.request(steps, **about), threading.Event()
        payer = int(subject(steps[0]))

        def look(entry: Json) -> None:
            if sink and outcome_of(entry).get("status") == "credited":
                self.balance(sink, "sink")

        def poll() -> None:
            while not has_ended.wait(random.uniform(0, 0.25)):
                look(self.tellers.status(payer, key))

        def cancel() -> None:
            time.sleep(random.choice([0, 0, 0.3]))
            self.tellers.cancel(payer, key, {})

        stage = random.choice(["acknowledged", "final", "credited", "settled"])
        others: list[Future[Any]] = [threads.submit(poll), threads.submit(send, stage)]
        others += [threads.submit(cancel)] if sink and random.random() < 0.1 else []
        try:
            look(insist(partial(send, random.choice([stage, "credited"]))))
            look(insist(send))
        finally:
            has_ended.set()
        for it in others:
            it.result()

    def rival(self, sink: str) -> None:
        balances = dict.fromkeys(self.pool, FUNDS)
        with ThreadPoolExecutor(3) as threads:
            while not self.over.is_set():
                account = random.choice(self.pool)
                balances[account] = self.balance(account)
                steps, more = some_steps(balances, self.pool, is_alone=False), {}
                if random.random() < 0.5 and "from" in (step := random.choice(steps)):
                    step.pop("up_to", None)
                    step |= {"to": sink, "amount": str(random.randint(1, 3))}
                if random.random() < 0.1:
                    deadline = datetime.now(UTC) + timedelta(seconds=random.uniform(0.1, 1))
                    more = {"deadline": deadline.isoformat()}
                self.follow(threads, steps, sink, more=more)

    def loner(self, estate: list[str]) -> None:
        """Nobody else uses its accounts, so each entry has one right outcome."""
        with ThreadPoolExecutor(3) as threads:
            while not self.over.is_set():
                began, balances = time.monotonic(), {it: self.balance(it) for it in estate}
                self.record.write("estate", began=began, balances=balances)
                steps = some_steps(balances, estate, is_alone=True)
                due = predict(steps, balances, self.terms) | {"began": began, "before": balances}
                self.follow(threads, steps, None, due=due)

    def refunder(self) -> None:
        """Three refunds race for two thirds of a leg each, perhaps before its entry is decided."""
        with ThreadPoolExecutor(3) as threads:
            while not self.over.wait(0.2):
                recent = [it for it in self.legs[-40:] if it["to"] in self.pool and "amount" in it]
                if recent:
                    list(threads.map(self.refund, [random.choice(recent)] * 3))

    def refund(self, leg: Json) -> None:
        body: Json = {"amount": str(int(leg["amount"]) * 2 // 3 + 1)}
        body["reference"] = random.randbytes(6).hex()
        body |= {"force": True} if self.has_debts and random.random() < 0.3 else {}
        step, name = {"from": leg["to"], "to": leg["from"]} | body, leg.get("leg_id", leg["entry"])
        body |= {"leg": leg["at"]} if name == leg["entry"] else {}
        insist(self.request([step], f"transfers/{name}/refunds", body=body, refunds=leg)[1])

    def meddle(self, account: str) -> None:
        while not self.over.wait(random.uniform(0.5, 3)):
            bar, lift = random.choice(CHANGES)
            began = self.patch(account, bar)["ended"]
            time.sleep(random.uniform(0, 2))
            self.record.write("barred", account=account, by=next(iter(bar)), began=began)
            self.patch(account, lift)

    def jobs(self) -> list[Callable[[], None]]:
        jobs: list[Callable[[], None]] = [self.refunder]
        jobs += [partial(self.rival, it) for it in self.sinks]
        jobs += [partial(self.loner, it) for it in self.estates]
        return jobs + [partial(self.meddle, it) for it in self.fickle]

    def last_word(self, payer: str, key: str, _: object) -> None:
        """A cancellation gives every key an outcome, which is then read by its id too."""
        cancel = partial(self.tellers.cancel, int(payer), key, {"wait_for": "settled"}, "last word")
        if name := insist(cancel)["reply"].get("id"):
            self.ask("read transfer", f"transfers/{name}", key=key)

    def pages(self, path: str, field: str, start: str) -> list[Json]:
        found: list[Json] = []
        page: Json = {"next": start, "more": True}
        while page["more"]:
            page = self.ask(None, f"{path}?limit=1000&from={page['next']}")["reply"]
            found += page[field]
        return found

    def close_books(self) -> None:
        def copy_statement(account: str) -> None:
            lines = self.pages(f"accounts/{account}/statement", "lines", "0.0")
            self.record.write(
                "statement", account=account, lines=lines, balance=self.balance(account)
            )

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda it: self.last_word(*it), self.sent))
            list(threads.map(copy_statement, self.terms))
            # Once this is final, so is all that the account has had before.
            list(threads.map(lambda it: self.patch(it, {"frozen": True}), self.terms))
        events = self.pages("events", "events", "beginning")
        self.record.write(
            "events", events=[it for it in events if it["data"].get("account") in self.terms]
        )
