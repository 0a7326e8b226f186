"""A business that makes every kind of request, and then follows after-a-restore.md to the letter."""

import csv
import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from testing.open_bugs.caller import Answer, Caller, Json, terms
from testing.open_bugs.ledger import Ledger

CUSTOMERS = [f"@customer{it}" for it in range(6)]
POCKETS = [f"@pocket{it}" for it in range(3)]
EUROS = [f"@euros{it}" for it in range(3)]
FULL = ["@full0", "@full1", "@full2"]
SUSPECTS = ["@suspect0", "@suspect1"]
#: It pays once in each run, by an entry that visits every customer's shard.
TRAVELLER = "@traveller"
EMPTY = "@empty"
NAMES = [*CUSTOMERS, *POCKETS, *EUROS, *FULL, *SUSPECTS, TRAVELLER, EMPTY]


@dataclass
class Request:
    key: str
    #: It has `{}` for the id of the request that it is `about`.
    path: str
    body: Json
    about: "Request | None" = None
    #: It is absent if the caller never learned the outcome.
    answer: Answer | None = None
    new_id: str | None = None

    @property
    def reckons(self) -> bool:
        """Whether it works out its amounts."""
        steps = self.body.get("steps", [])
        return self.path == "sweeps" or any("up_to" in it or "less" in it for it in steps)


@dataclass
class Signed:
    """A payment by nonce, as its owner's books have it."""

    payer: int
    nonce: int
    payee: int
    amount: int

    def make(self, ledger: Ledger) -> None:
        ledger.ask("pay", self.payer, self.payee, self.amount, "--key", "owner.key")


def send(teller: Caller, path: str, body: Json, key: str = "") -> Answer:
    if path.startswith("accounts/"):
        return teller.update(path.removeprefix("accounts/"), key, **body, wait_for="settled")
    return teller.post(path, body | {"wait_for": "settled"}, key)


def legs_of(body: Json) -> list[Json]:
    """Each payment that a request names, as the body of a transfer."""
    if "legs" in body:
        return [{"from": body["from"], **leg} for leg in body["legs"]]
    parts = body.get("steps") or [body.get("sell", body), body.get("buy", {})]
    return [it for it in parts if "from" in it and "amount" in it]


@dataclass
class Business:
    """No two payments have the same amount, and only a pocket ever runs short."""

    ledger: Ledger
    teller: Caller
    #: The accounts that sign for themselves, with the key in `owner.key`.
    owners: list[int]
    chance: random.Random
    signed: list[Signed] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    opened: list[str] = field(default_factory=list)
    amounts: Iterator[int] = field(default_factory=lambda: itertools.count(1000))

    def run(self) -> None:
        """Makes each kind of request once, in some order."""
        kinds = [self.open, self.transfer, self.bounce, self.split, self.sweep, self.entry]
        kinds += [self.entry, self.exchange, self.hold, self.refund, self.update]
        kinds += [self.promotion, self.top_up, self.journey, self.freeze, self.sign, self.sign]
        for kind in self.chance.sample(kinds, len(kinds)):
            kind()

    def make(self, path: str, body: Json, about: Request | None = None) -> Request:
        request = Request(f"key-{len(self.requests)}", path, body, about)
        path = path.format(about.answer["id"]) if about and about.answer else path
        request.answer = send(self.teller, path, body, request.key)
        assert request.answer.code in (200, 402) or "transfer" in request.answer, request
        self.requests.append(request)
        return request

    def make_unheard(self, path: str, body: Json) -> None:
        """Half of these answers are lost on their way."""
        request = self.make(path, body)
        request.answer = self.chance.choice([request.answer, None])

    def payment(self, among: list[str] | None = None, **more: Json) -> Json:
        payer, payee = self.chance.sample(among or CUSTOMERS + self.opened[-2:], 2)
        return terms(payer, payee, next(self.amounts), **more)

    def open(self) -> None:
        self.opened.append(name := f"@newcomer{self.chance.randrange(10**6)}")
        self.teller.open(name[1:], remote_debits=True)
        self.make("transfers", terms(self.chance.choice(CUSTOMERS), name, next(self.amounts) * 100))

    def transfer(self) -> None:
        self.make_unheard("transfers", self.payment())

    def bounce(self) -> None:
        self.make_unheard("transfers", self.payment() | {"to": self.chance.choice(FULL)})

    def split(self) -> None:
        payer, *payees = self.chance.sample(CUSTOMERS, 3)
        payees += [*self.opened[-1:], self.chance.choice(FULL)]
        legs = [{"to": it, "amount": str(next(self.amounts))} for it in payees]
        self.make_unheard("transfers", {"from": payer, "legs": legs})

    def sweep(self) -> None:
        pocket, shop = self.chance.choice(POCKETS), self.chance.choice(CUSTOMERS)
        for path in ("sweeps", "entries"):
            self.make("transfers", self.payment(CUSTOMERS) | {"to": pocket})
            body = {"from": pocket, "to": shop}
            self.make(path, body if path == "sweeps" else {"steps": [body | {"up_to": "all"}]})

    def entry(self) -> None:
        steps = [self.payment() for _ in range(self.chance.randint(2, 3))]
        bound = self.chance.choice([0, 0, 0, 10**15])
        check = {"check": self.chance.choice(CUSTOMERS), "at_least": str(bound)}
        steps.insert(self.chance.randint(1, len(steps)), check)
        self.make_unheard("entries", {"steps": steps})

    def promotion(self) -> None:
        """Its first step pays nothing, and still has the key."""
        cash = self.payment(CUSTOMERS, less=[0])
        free = {"from": EMPTY, "to": cash["to"], "up_to": cash["amount"]}
        self.make("entries", {"steps": [free, cash]})

    def top_up(self) -> None:
        payment = self.payment(CUSTOMERS, less=[0])
        self.make("entries", {"steps": [{"check": EMPTY, "at_most": "0"}, payment]})

    def journey(self) -> None:
        steps = [self.payment(CUSTOMERS) | {"from": TRAVELLER}]
        steps += [{"check": it, "at_least": "0"} for it in CUSTOMERS]
        self.make_unheard("entries", {"steps": steps})

    def freeze(self) -> None:
        self.make(f"accounts/{self.chance.choice(SUSPECTS)}", {"frozen": True})

    def sign(self) -> None:
        payer, payee = self.chance.sample(self.owners, 2)
        nonce = sum(it.payer == payer for it in self.signed)
        self.signed.append(payment := Signed(payer, nonce, payee, next(self.amounts)))
        payment.make(self.ledger)

    def exchange(self) -> None:
        body = {"sell": self.payment(), "buy": self.payment(EUROS, currency="EUR")}
        self.make_unheard("exchanges", body)

    def hold(self) -> None:
        body = self.payment(CUSTOMERS, reference=f"order {len(self.requests)}")
        hold = self.make("holds", body)
        self.make("holds/{}/adjust", {"amount": "900"}, hold)
        self.make("holds/{}/capture", {"amount": "70", "keep": True, "by": body["to"]}, hold)
        ending = self.chance.choice([("capture", {"amount": "200"}), ("release", {}), None])
        if ending:
            self.make("holds/{}/" + ending[0], ending[1], hold)

    def refund(self) -> None:
        sale = self.make("transfers", self.payment(CUSTOMERS))
        self.transfer()
        self.make("transfers/{}/refunds", {"amount": "300"}, sale)

    def update(self) -> None:
        ceiling = next(self.amounts) ** 5
        self.make(f"accounts/{self.chance.choice(CUSTOMERS)}", {"max": str(ceiling)})


def rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


@dataclass
class Manual:
    """What callers and owners do in a restored `ledger`."""

    ledger: Ledger
    teller: Caller
    effects: set[str] = field(default_factory=set)

    def resend(self, request: Request) -> None:
        first = request.answer and request.answer.get("transfer", request.answer)
        if first and first.get("status") in ("declined", "returned"):
            return
        path, body = self.as_resent(request, first)
        answer = self.old_key(request) or send(self.teller, path, body, request.key)
        if answer.get("reason") == "restored_ledger" and "effect" not in answer:
            assert first and request.about, answer
            sale = request.about.body
            parties = (
                (sale["to"], sale["from"]) if "refunds" in path else (sale["from"], sale["to"])
            )
            answer = send(self.teller, "transfers", terms(*parties, body["amount"]), request.key)
        self.effects.add(effect := answer.get("effect", "resent"))
        assert effect in ("resent", "paid", "returned", "partly_returned", "no_effect"), answer
        if effect == "resent":
            assert answer.code == 200 or not first, (request, answer)
            request.new_id = answer.get("id")
        elif effect == "returned":
            request.new_id = send(self.teller, path, body).get("id")
        elif effect == "partly_returned":
            lines = rows(self.ledger.folder / "settled.csv")
            unpaid = {it["amount"] for it in lines if it["outcome"] != "credited"}
            for leg in legs_of(body):
                if leg["amount"] in unpaid:
                    send(self.teller, "transfers", leg)

    def old_key(self, request: Request) -> Answer | None:
        """The key of a request that works out its amounts is first read under its old account."""
        if not request.reckons:
            return None
        step = request.body.get("steps", [request.body])[0]
        account = step.get("from") or step["check"]
        answer = self.teller.post("keys/read", {"account": account, "key": request.key})
        return answer if "effect" in answer else None

    def as_resent(self, request: Request, first: Json) -> tuple[str, Json]:
        path, body, about = request.path, request.body, request.about
        if about and about.answer:
            return path.format(self.new_id(about) or about.answer["id"]), body
        if path == "sweeps":
            return "transfers", body | {"amount": first["legs"][0]["amount"]}
        if request.reckons:
            paid = {it["step"]: it["amount"] for it in first["legs"]}
            steps = [
                terms(it["from"], it["to"], paid[position])
                if position in paid
                else {"check": it.get("from") or it["check"]}
                for position, it in enumerate(body["steps"])
            ]
            return path, {"steps": steps}
        if first and "legs" in body:
            legs = zip(body["legs"], first["legs"], strict=True)
            return path, body | {"legs": [it for it, end in legs if end["status"] != "returned"]}
        return path, body

    def new_id(self, request: Request) -> str | None:
        if request.new_id or request.path != "holds":
            return request.new_id
        holds = self.teller.get(f"accounts/{request.body['from']}/holds").ok()["holds"]
        assert request.answer
        account = request.answer["id"].split("-")[:3]
        return next((it["id"] for it in holds if it["id"].split("-")[:3] == account), None)

    def sign_again(self, payments: list[Signed]) -> None:
        export = csv.DictReader(self.ledger.ask("export", "--all", "--at", 0).splitlines())
        nonces = {int(it["account"]): int(it["nonce"]) for it in export}
        lines = rows(self.ledger.folder / "settled.csv")
        back = {(int(it["payer"]), int(it["nonce"])) for it in lines if it["outcome"] == "returned"}
        for it in payments:
            if it.nonce >= nonces[it.payer] or (it.payer, it.nonce) in back:
                it.make(self.ledger)

    def repay_advances(self) -> None:
        for line in rows(self.ledger.folder / "advanced.csv"):
            repayment = terms(line["account"], line["lender"], int(line["amount"]))
            send(self.teller, "transfers", repayment).ok()
