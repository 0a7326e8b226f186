"""Callers who send entries twice at once, and hold every answer against a model on the spot."""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from copy import deepcopy
from functools import partial

from ..keyed.callers import new_key
from ..keyed.tellers import Json, Tellers, insist
from .judge import BALANCE
from .model import Books, RefusedError, some_entry
from .watchers import FAMILIES

LABELS = ["promo", "fees", "a.b"]


def lasting_part(reply: Json) -> Json:
    return {name: it for name, it in reply.items() if name not in ("replayed", "detail")}


class Bookkeeper:
    def __init__(self, tellers: Tellers, parent: int, *outsiders: int) -> None:
        self.tellers, self.outsiders = tellers, list(map(str, outsiders))
        self.books = Books(Counter({str(parent): BALANCE}))
        self.opener = tellers.issue("read,open,events")["token"]
        #: One covers the parent, and so its sub-accounts. Each of the others covers one payee.
        self.tokens = {
            str(it): tellers.issue("read,pay,hold,freeze", "--accounts", it)["token"]
            for it in (parent, *outsiders)
        }
        self.parent, self.family = str(parent), [str(parent)]
        self.names = {}
        for label in LABELS:
            body = {"parent": self.parent, "name": label}
            self.family.append(self.ask("POST", "accounts", body, token=self.opener)["reply"]["id"])
            self.names[self.family[-1]] = f"{parent}~{label}"
        #: Each call that has used its key, and its answer.
        self.sent: list[tuple[partial[Json], Json]] = []

    def ask(self, method: str, path: str, body: Json | None = None, **about: str) -> Json:
        about = {"token": self.tokens[self.parent]} | about
        call = partial(self.tellers.call, "deal" if "key" in about else None, method, f"/v1/{path}")

        def attempt() -> Json:
            timeout = {"timeout_ms": random.choice([20, 3000, 3000])}
            return call(body and body | timeout, **about)

        return insist(attempt)

    def expect(self, ids: str, got: object, due: object, what: str, about: object) -> None:
        self.tellers.record.expect(got == due, ids, what, None if got == due else (got, due, about))

    def work(self, over: threading.Event) -> None:
        with ThreadPoolExecutor(2) as threads:
            while not over.is_set():
                self.enter(threads)
                self.look_back()

    def enter(self, threads: ThreadPoolExecutor) -> None:
        steps, token = some_entry(self.books, self.family, self.outsiders), self.tokens[self.parent]
        hold = self.books.holds.get(steps[0].get("capture") or steps[0].get("adjust", ""))
        if hold and len(steps) == 1 and "to" not in steps[0] and random.random() < 0.5:
            steps, token = [steps[0] | {"by": hold.payee}], self.tokens[hold.payee]
        books, refusal = deepcopy(self.books), None
        try:
            books.run(steps)
        except RefusedError as error:
            refusal = error.args
        body = {"steps": list(map(self.spell, steps))}
        send = partial(self.ask, "POST", "entries", body, key=new_key(), token=token)
        first, second = (it.result() for it in [threads.submit(send), threads.submit(send)])
        reply = first["reply"]
        self.expect(
            "D111", lasting_part(second["reply"]), lasting_part(reply), "two outcomes", body
        )
        legs = [(it["step"], it["from"], it["to"], it["amount"]) for it in reply.get("legs", [])]
        got = legs if first["code"] == 200 else (first["code"], reply["reason"], reply.get("step"))
        self.expect("D136", got, refusal or books.legs, "an entry's wrong result", (body, reply))
        if first["code"] == 200:
            books.holds |= {reply["hold"]: books.placed} if books.placed else {}
            self.books = books
        if first["code"] in (200, 402):
            self.sent.append((send, reply))
        self.check_account(random.choice(self.family))

    def spell(self, step: Json) -> Json:
        """Gives some sub-accounts by name."""
        names = self.names if random.random() < 0.5 else {}
        fields = ("from", "to", "check", "hold", "update")
        return step | {it: names.get(step[it], step[it]) for it in fields if it in step}

    def check_account(self, account: str) -> None:
        reply = self.ask("GET", f"accounts/{account}")["reply"]
        got = [reply.get(it) for it in ("available", "held", "frozen")]
        due = [
            str(self.books.free[account]),
            str(self.books.held(account)),
            account in self.books.frozen,
        ]
        self.expect("D117 D136", got, due, "an account's wrong figures", reply)

    def look_back(self) -> None:
        if self.sent:
            send, was = random.choice(random.choice([self.sent, self.sent[-4:]]))
            self.expect("D111", lasting_part(send()["reply"]), lasting_part(was), "a replay", None)
        if self.books.holds:
            name = random.choice(list(self.books.holds)[-4:])
            hold = self.books.holds[name]
            token = self.tokens[random.choice([self.parent, hold.payee])]
            reply = self.ask("GET", f"holds/{name}", token=token)["reply"]
            got = [reply.get("status"), reply.get("captured", "0"), hold.amount and reply["amount"]]
            due = [hold.status, str(hold.captured), hold.amount and str(hold.amount)]
            self.expect("D137", got, due, "a hold's wrong figures", reply)

    def close_books(self) -> None:
        for account in self.family:
            self.check_account(account)
        for account in self.outsiders:
            reply = self.ask("GET", f"accounts/{account}", token=self.opener)["reply"]
            due = str(BALANCE + self.books.free[account])
            self.expect("B27 D136", reply["balance"], due, "a payee's wrong balance", account)
        for account in self.family + self.outsiders:
            start = BALANCE * (account not in self.names)
            due_change = self.books.free[account] - start * (account == self.parent)
            got = sum(int(it["data"].get("change", 0)) for it in self.events(account))
            self.expect("D136", got, due_change, "the events do not add up", account)

    def events(self, account: str) -> list[Json]:
        events: list[Json] = []
        page: Json = {"next": "beginning", "more": True}
        while page["more"]:
            bucket = int(account) % 4096
            path = f"events?buckets={bucket}-{bucket}&limit=10000&from={page['next']}"
            page = self.ask("GET", path, token=self.opener)["reply"]
            events += [it for it in page["events"] if it["data"]["account"] == account]
        return events


def hire(tellers: Tellers) -> list[Bookkeeper]:
    return [Bookkeeper(tellers, *it) for it in FAMILIES]
