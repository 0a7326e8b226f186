"""Callers who pay, and then ask every teller about the payment until it has ended."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..keyed.callers import new_key
from ..keyed.tellers import Json, Tellers, insist

#: Accounts up to this one are left to the load, which keeps the channels busy.
CROWD = 600
#: Each watcher has a payer and two payees that nobody else uses.
WATCHERS = [(CROWD + 10 * it + 1, CROWD + 10 * it + 2, CROWD + 10 * it + 3) for it in range(9)]
#: The same for each bookkeeper, whose payer has sub-accounts.
FAMILIES = [(CROWD + it + 1, CROWD + it + 2, CROWD + it + 3) for it in range(200, 260, 10)]
STAGES = ["acknowledged", "final", "credited", "credited"]


class Watchers:
    def __init__(self, tellers: Tellers) -> None:
        self.tellers, self.over = tellers, threading.Event()
        self.token = tellers.issue("read,freeze")["token"]
        #: The payer and key of every payment that has ended.
        self.ended: list[tuple[int, str]] = []

    def watch(self, payer: int, *payees: int) -> None:
        """Makes one payment at a time, so each balance says just which of them have arrived."""
        with ThreadPoolExecutor(3) as threads:
            while not self.over.is_set():
                self.follow(threads, payer, random.sample(payees, random.choice([1, 1, 1, 2])))

    def follow(self, threads: ThreadPoolExecutor, payer: int, payees: list[int]) -> None:
        key, has_ended = new_key(), threading.Event()
        legs = [{"to": str(it), "amount": str(random.randint(1, 9999))} for it in payees]
        content: Json = {"from": str(payer)} | (legs[0] if len(legs) == 1 else {"legs": legs})
        self.tellers.record.write("payment", payer=payer, key=key, legs=legs)

        def send(stage: str) -> Json:
            body = content | {"wait_for": stage, "timeout_ms": random.choice([300, 3000, 3000])}
            entry = self.tellers.pay(key, body, payer=payer)
            if entry["code"] == 200:
                self.look(payer, key, payees)
            return entry

        def poll() -> None:
            while not has_ended.wait(random.uniform(0, 0.04)):
                self.look(payer, key, payees)

        polling = threads.submit(poll)
        try:
            # A closing that overtakes the credit sends it back.
            closed = payees[:1] if random.random() < 0.3 else []
            insist(partial(send, "acknowledged" if closed else random.choice(STAGES)))
            closings = [threads.submit(self.close, it, True) for it in closed]
            insist(partial(send, "credited"))
            insist(partial(send, "settled"))
            for it in closings:
                it.result()
        finally:
            has_ended.set()
        polling.result()
        for payee in closed:
            self.close(payee, False)
        self.tellers.record.write("payment ended", payer=payer, key=key)
        self.ended.append((payer, key))

    def look(self, payer: int, key: str, payees: list[int]) -> None:
        """Reads the key and a balance in either order, each at any teller."""
        reads = [
            partial(self.tellers.status, payer, key),
            partial(self.tellers.balance, random.choice([payer, *payees, *payees])),
        ]
        for read in random.sample(reads, 2):
            read()

    def close(self, account: int, is_closed: bool) -> None:
        time.sleep(random.uniform(0, 0.2) * is_closed)
        call = partial(self.tellers.call, "deal", "PATCH", f"/v1/accounts/{account}")
        entry = insist(partial(call, {"closed": is_closed}, token=self.token, key=new_key()))
        if entry["code"] != 200:
            raise RuntimeError(f"an account was not closed or reopened: {entry}")

    def remember(self) -> None:
        """Asks about old payments, whose receipts' numbers the channels have long passed."""
        while not self.over.wait(0.02):
            if self.ended:
                self.tellers.status(*random.choice(random.choice([self.ended, self.ended[-30:]])))

    def close_books(self) -> None:
        with ThreadPoolExecutor(8) as threads:
            ask = partial(self.tellers.status, call="last word")
            list(threads.map(lambda it: insist(partial(ask, *it)), self.ended))
        for account in (it for accounts in WATCHERS for it in accounts):
            insist(partial(self.tellers.balance, account, "last balance"))
