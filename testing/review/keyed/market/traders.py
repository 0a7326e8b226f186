"""Backends that race each other with every kind of deal. They judge nothing."""

import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ...api import Api, is_decided, key_of, public, states, transfer, until
from ..callers import patience
from ..cast import MARKET_FUNDS, TREASURY
from ..tellers import CUSTODIAN, Json, Tellers, insist

FIRST, SECOND = CODES = "USD", "GBP"
ACTIONS = "read,pay,cancel,events,open,freeze,rekey,hold,refund,lend"
#: Each of these has an account in both currencies. Customers often run out, and dealers never do.
CUSTOMERS = ["ann", "bo", "cy"]
PARTIES = [*CUSTOMERS, "shop", "dealer", "float"]
#: This one is closed and reopened all the time.
DOOR = f"door:{SECOND}"


def reference() -> str:
    return "ff" + random.randbytes(15).hex()


def at_once(*acts: Callable[[], Json]) -> list[Json]:
    with ThreadPoolExecutor(len(acts)) as threads:
        return [it.result() for it in [threads.submit(act) for act in acts]]


class Traders:
    def __init__(self, api: Api, tellers: Tellers, wary: threading.Event) -> None:
        self.api, self.tellers, self.wary = api, tellers, wary
        self.numbers: dict[str, int] = {}
        #: The first attempt at each key.
        self.deals: list[Json] = []

    def open(self) -> None:
        ledger = self.tellers.ledger
        self.token = self.tellers.issue(ACTIONS)["token"]
        ledger.insist("currency", "name", FIRST, "--decimals", 2)
        listed = json.loads(ledger.insist("currency", "add", SECOND, "--decimals", 2, "--json"))
        issuer = listed["currencies"][-1]["issuer"]
        self.issuers = [int(it["issuer"]) for it in listed["currencies"]]
        self.tellers.record.write("currencies", listed=listed["currencies"])

        def knows_it(teller: str) -> bool:
            return SECOND in str(self.call(None, "GET", "/v1/currencies", teller=teller)["reply"])

        for teller in self.tellers.ports:
            until(partial(knows_it, teller), "a teller to learn of a currency")
        names = [DOOR, *(f"{party}:{code}" for party in PARTIES for code in CODES)]
        for it in at_once(*(partial(self.open_account, it, it[-3:]) for it in names)):
            self.numbers[it["body"]["name"]] = int(it["reply"]["id"])
        for code, payer in zip(CODES, (TREASURY, issuer), strict=True):
            nonce = self.api.read(None, f"/accounts/{payer}?level=2")["nonce"]
            flags = ["--currency", code, "--nonce", nonce, "--salt", "5f" * 16]
            ledger.insist("pay", payer, f"@float:{code}", MARKET_FUNDS, *flags)
        at_once(*(partial(self.deposit, f"dealer:{it}", MARKET_FUNDS // 4) for it in CODES))

    def steps(self) -> list[Callable[[], None]]:
        busy = [self.hold_and_race, self.refund_in_a_race] * 2
        rest = [self.exchange, self.sweep, self.freeze, self.close, self.lend, self.rekey]
        return [*busy, *rest, self.sign_up, self.spend, self.repeat]

    def call(self, call: str | None, method: str, path: str, **options: object) -> Json:
        return self.tellers.call(call, method, path, token=self.token, **options)  # type: ignore[arg-type]

    def look(self, call: str, path: str, **about: object) -> Json:
        return insist(lambda: self.call(call, "GET", path, **about))

    def open_account(self, name: str, code: str) -> Json:
        body = {"name": name, "currency": code, "metadata": {"name": name}}
        body |= {"wait_for": "acknowledged"}
        return insist(lambda: self.call("sign up", "POST", "/v1/accounts", body=body | self.care()))

    def care(self) -> Json:
        """Around a rebuild, traders build only on what is final."""
        return {"wait_for": "settled"} if self.wary.is_set() else {}

    def deal(self, kind: str, scope: str, path: str, body: Json, **about: object) -> Json:
        """Its key is also its metadata. At times two replicas send it, or a third cancels it."""
        key = f"{kind}-{random.randbytes(8).hex()}"
        deal = {"kind": kind, "scope": self.numbers[scope], "key": key, "path": path, **about}
        deal["content"] = body | {"metadata": {"deal": key}}
        self.deals.append(deal)
        send, roll = partial(self.send, deal), random.random()
        if roll < 0.25 and not about.get("is_needed"):
            return at_once(send, send if roll < 0.2 else partial(self.cancel, deal))[0]
        return send()

    def send(self, deal: Json) -> Json:
        def attempt() -> Json:
            method = "PATCH" if deal["kind"] == "update" else "POST"
            body = deal["content"] | patience() | deal.get("waits", {}) | self.care()
            return self.call("deal", method, deal["path"], body=body, key=deal["key"], deal=deal)

        return insist(attempt)

    def cancel(self, deal: Json) -> Json:
        path = f"/v1/accounts/{deal['scope']}/keys/{deal['key']}/cancel"
        return insist(lambda: self.call("cancel deal", "POST", path, body={}, deal=deal))

    def side(self, payer: str, payee: str, amount: int | None) -> Json:
        """Accounts go by name or by number."""
        ends = (random.choice([f"@{it}", str(self.numbers[it])]) for it in (payer, payee))
        side = dict(zip(("from", "to"), ends, strict=True))
        side |= {"currency": payer[-3:], "reference": reference()}
        return side | ({"amount": str(amount)} if amount else {})

    def pay(self, payer: str, payee: str, amount: int, **about: object) -> Json:
        return self.deal("pay", payer, "/v1/transfers", self.side(payer, payee, amount), **about)

    def deposit(self, name: str, amount: int) -> Json:
        waits = {"wait_for": "credited"}
        return self.pay(f"float:{name[-3:]}", name, amount, is_needed=True, waits=waits)

    def update(self, name: str, **fields: object) -> Json:
        return self.deal("update", name, f"/v1/accounts/@{name}", fields)

    def customer(self) -> tuple[str, str]:
        code = random.choice(CODES)
        return f"{random.choice(CUSTOMERS)}:{code}", code

    def spend(self) -> None:
        """Some payments go to the wrong currency. Customers are topped up as they go."""
        name, code = self.customer()
        self.deposit(name, random.randint(200, 900))
        self.pay(name, f"shop:{random.choice([code, *CODES])}", random.randint(1, 400))
        self.look("account", f"/v1/accounts/@{name}", account=self.numbers[name])

    def hold_and_race(self) -> None:
        name, code = self.customer()
        amount, seconds = random.randint(2, 200), random.choice([1, 2, 3600, 3600])
        body = self.side(name, f"shop:{code}", amount) | {"expires_in_s": seconds}
        if (placed := self.deal("hold", name, "/v1/holds", body))["code"] != 200:
            return
        path, about = f"/v1/holds/{placed['reply']['id']}", {"hold": placed["reply"]["id"]}
        self.look("account", f"/v1/accounts/@{name}", account=self.numbers[name])
        if seconds < 3600:
            time.sleep(random.uniform(0, seconds + 0.5))

        def end() -> Json:
            part = str(random.choice([1, amount // 2, amount, amount + 1]))
            legs = [self.side(name, f"{it}:{code}", 1) for it in ("shop", "dealer")]
            legs = [{it: leg[it] for it in ("to", "amount", "reference")} for leg in legs]
            whole = {"reference": reference()}
            body: Json = random.choice([{}, whole, whole | {"amount": part}, {"legs": legs}])
            kind = "capture" if body else "release"
            return self.deal(kind, name, f"{path}/{kind}", body, **about)

        at_once(*[end] * random.randint(1, 3))
        self.look("hold", path, **about)

    def refund_in_a_race(self) -> None:
        code, amount = random.choice(CODES), random.randint(10, 99)
        shop, waits = f"shop:{code}", {"wait_for": "credited"}
        paid = self.pay(f"dealer:{code}", shop, amount, waits=waits)
        if paid["reply"].get("status") != "credited":
            return
        path, original = f"/v1/transfers/{paid['reply']['id']}/refunds", paid["key"]

        def refund() -> Json:
            part = random.choice([{}, *[{"amount": str(random.randint(1, amount))}] * 3])
            return self.deal("refund", shop, path, part | {"reference": reference()}, of=original)

        at_once(*[refund] * 3)
        self.look("refunds", path, of=original)

    def exchange(self) -> None:
        name, code = self.customer()
        other = CODES[code == FIRST]
        sell = self.side(name, f"dealer:{code}", random.randint(1, 600))
        buy = self.side(f"dealer:{other}", name[:-3] + other, random.randint(1, 300))
        self.deal("exchange", name, "/v1/exchanges", {"sell": sell, "buy": buy})

    def sweep(self) -> None:
        name, code = self.customer()
        self.deal("sweep", name, "/v1/sweeps", self.side(name, f"dealer:{code}", None))
        time.sleep(1)

    def freeze(self) -> None:
        name, code = self.customer()
        at_once(partial(self.update, name, frozen=True), partial(self.pay, name, f"shop:{code}", 1))
        self.look("account", f"/v1/accounts/@{name}", account=self.numbers[name])
        self.pay(name, f"shop:{code}", 1, waits={"wait_for": "acknowledged"})
        self.deal("update", name, f"/v1/accounts/@{name}", {"frozen": False}, is_needed=True)

    def close(self) -> None:
        pay = partial(self.pay, f"dealer:{SECOND}", DOOR, random.randint(1, 9))
        at_once(pay, partial(self.update, DOOR, closed=random.random() < 0.5), pay)

    def lend(self) -> None:
        name, _ = self.customer()
        limits = random.choices([0, 100, 300, 700], k=2)
        at_once(*(partial(self.update, name, limit=str(it)) for it in limits))
        self.look("account", f"/v1/accounts/@{name}", account=self.numbers[name])

    def sign_up(self) -> None:
        """Replicas open one name at once, perhaps in different currencies."""
        name = f"new-{random.randbytes(6).hex()}"
        at_once(*(partial(self.open_account, name, it) for it in random.choices(CODES, k=3)))
        time.sleep(0.3)

    def rekey(self) -> None:
        """An account leaves the custodian while it pays. Then both keys try to pay from it."""
        name, heir = f"heir-{random.randbytes(6).hex()}:{FIRST}", key_of("heir")
        number = self.numbers[name] = int(self.open_account(name, FIRST)["reply"]["id"])
        self.deposit(name, 100)
        pay = partial(self.pay, name, f"shop:{FIRST}", 1)
        if (
            at_once(partial(self.update, name, owner=f"public:{public(heir)}"), pay, pay)[0]["code"]
            != 200
        ):
            return
        pay()
        nonce = self.api.read(None, f"/accounts/{number}")["nonce"]
        orders = [transfer(number, nonce, self.numbers[f"shop:{FIRST}"], it) for it in (2, 3)]
        self.api.pay(CUSTODIAN, orders[:1], call="old owner")

        def attempt() -> bool:
            return bool(is_decided(states(self.api.pay(heir, orders[1:], call="new owner"))))

        until(attempt, "a new owner's payment")

    def repeat(self) -> None:
        """A late retry, which must not undo or redo anything."""
        self.send(random.choice(random.choice([self.deals, self.deals[-30:]])))

    def settle(self) -> None:
        """Ends every hold and every key. An exchange is sent once more, as the documents say."""

        def end(deal: Json) -> None:
            if self.cancel(deal)["reply"].get("status") != "credited":
                self.send(deal)

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(end, self.deals))
        for name in (f"{party}:{code}" for party in CUSTOMERS for code in CODES):
            for hold in self.look("holds", f"/v1/accounts/@{name}/holds")["reply"]["holds"]:
                path = f"/v1/holds/{hold['id']}/release"
                self.deal("release", name, path, {}, hold=hold["id"], is_needed=True)
