"""A refund waits through a rebuild, which loses the block that had made room for it."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial

from ..api import until
from ..keyed.callers import new_key
from ..keyed.tellers import NAMES, Json, insist
from .stores import rebuild, store
from .trial import Trial, TrialLedger, payment, tried

#: The shop is on shard 0, which is rebuilt.
SHOP, BUYER, LEG = 4, 5, 100


class Shop:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.tellers = trial, trial.tellers
        self.tellers.open_for_trial_accounts()
        self.tellers.token = self.tellers.issue("read,pay,cancel,refund,freeze")["token"]

    def set_closed(self, account: int, is_closed: bool, stage: str) -> None:
        body = {"closed": is_closed, "wait_for": stage}
        call = partial(self.tellers.call, "deal", "PATCH", f"/v1/accounts/{account}", body)
        tried(insist(partial(call, key=new_key()))["code"] == 200, "change of the account")

    def sell(self, stage: str) -> None:
        body = payment(BUYER, SHOP, amount=str(LEG), wait_for=stage)
        self.leg = insist(partial(self.tellers.pay, "leg", body))["reply"]["id"]

    def refund(self, key: str, amount: int, teller: str, **more: object) -> Json:
        body = {"amount": str(amount), "wait_for": "final", "timeout_ms": 60_000} | more
        path = f"/v1/transfers/{self.leg}/refunds"
        return self.tellers.call("deal", "POST", path, body, key=key, teller=teller)

    def status(self, key: str) -> str | None:
        return (self.tellers.status(SHOP, key, None)["reply"] or {}).get("status")

    def balance(self, account: int) -> int:
        return int(insist(partial(self.tellers.balance, account))["reply"]["balance"]) - 10**9

    def give_time_to(self, key: str) -> None:
        """A teller may rightly hold the refund back, so this does not insist that it is made."""
        deadline = time.monotonic() + 5
        until(
            lambda: self.status(key) in ("in_flight", "credited") or time.monotonic() > deadline,
            key,
        )

    def fill_shard(self) -> None:
        """With so much unproved it serves reads, and the tellers hold writes back."""
        body = payment(6, 8, wait_for="acknowledged", timeout_ms=1000, metadata="x" * 200)
        until(
            lambda: self.tellers.pay(new_key(), body)["code"] != 200, "the shard to refuse writes"
        )

    def check(self, keys: list[str]) -> None:
        for payer, key in [(BUYER, "leg"), *((SHOP, it) for it in keys)]:
            insist(partial(self.tellers.cancel, payer, key, {"wait_for": "settled"}))
        until(lambda: self.balance(BUYER) + self.balance(SHOP) == 0, "the money to come to rest")
        gain = self.balance(BUYER)
        self.trial.expect("D125", gain <= 0, "the buyer got back more than it paid", gain)


def running(trial: Trial) -> AbstractContextManager[TrialLedger]:
    return trial.running(2, objects=store(trial), limits={"unanchored_bytes": 100_000})


def a_refunds_return_is_lost(trial: Trial) -> None:
    """The next refund rests on that return, and a third is sent before it has come back again."""
    with running(trial) as ledger, ThreadPoolExecutor(1) as thread:
        (shop := Shop(trial)).sell("settled")
        shop.set_closed(BUYER, True, "settled")
        ledger.insist("proof-cost", 5000, "--shard", 1)
        insist(partial(shop.refund, "first", 60, NAMES[0]))
        ledger.insist("proof-cost", 60_000, "--shard", 0)
        ledger.insist("proof-cost", 30, "--shard", 1)
        until(lambda: shop.status("first") == "returned", "the return")
        shop.set_closed(BUYER, False, "final")
        shop.fill_shard()
        second = thread.submit(shop.refund, "second", LEG, NAMES[0])
        time.sleep(2)
        ledger.cut(ledger.members(1), ledger.members(0))
        rebuild(trial, 0, waits=False)
        tried(shop.status("first") == "in_flight", "lost return")
        shop.give_time_to("second")
        shop.refund("third", LEG - 60, NAMES[1], wait_for="acknowledged", timeout_ms=10_000)
        for node in ledger.members(1):
            ledger.mend(node)
        second.result()
        shop.check(["first", "second", "third"])


def a_refunded_credit_is_lost(trial: Trial) -> None:
    """The shop's reopening is lost with it, so the rebuilt shard sends the leg back."""
    with running(trial) as ledger, ThreadPoolExecutor(1) as thread:
        (shop := Shop(trial)).set_closed(SHOP, True, "settled")
        ledger.insist("proof-cost", 60_000, "--shard", 0)
        shop.set_closed(SHOP, False, "acknowledged")
        shop.sell("final")
        until(lambda: shop.balance(SHOP) == LEG, "the credit")
        shop.fill_shard()
        refund = thread.submit(shop.refund, "refund", LEG, NAMES[0])
        time.sleep(2)
        rebuild(trial, 0)
        refund.result()
        shop.check(["refund"])


TRIALS = [a_refunds_return_is_lost, a_refunded_credit_is_lost]
