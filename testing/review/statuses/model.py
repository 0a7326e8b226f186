"""What an entry should do, by docs/integrating/entries.md and holds.md."""

import random
from collections import Counter
from dataclasses import dataclass, field

from ..keyed.tellers import Json


class RefusedError(Exception):
    """Its arguments are the answer's HTTP status, reason and step."""


@dataclass
class Hold:
    payer: str
    payee: str
    #: It is zero once the hold has ended.
    amount: int
    captured: int = 0
    status: str = "held"


@dataclass
class Books:
    #: What each account can spend. A payee outside the family starts at zero.
    free: Counter[str] = field(default_factory=Counter)
    holds: dict[str, Hold] = field(default_factory=dict)
    frozen: set[str] = field(default_factory=set)
    #: The last entry's legs, as step, payer, payee and amount, and the hold that it has placed.
    legs: list[tuple[int, str, str, str]] = field(default_factory=list)
    placed: Hold | None = None

    def held(self, account: str) -> int:
        return sum(it.amount for it in self.holds.values() if it.payer == account)

    def run(self, steps: list[Json]) -> None:
        """It leaves the books half changed if it raises, so run it on a copy."""
        self.legs, self.placed = [], None
        results: list[int] = []
        for at, step in enumerate(steps):
            less = sum(results[it] for it in step.get("less", []))
            try:
                results.append(self.step(at, step, less))
            except RefusedError as error:
                raise RefusedError(*error.args, at) from None

    def step(self, at: int, step: Json, less: int) -> int:
        if "from" in step:
            has = self.free[step["from"]]
            asked = step.get("amount") or step["up_to"]
            amount = (has if asked == "all" else int(asked)) - less
            return self.pay(
                at, step["from"], step["to"], min(amount, has) if "up_to" in step else amount
            )
        if "check" in step:
            has = self.free[step["check"]]
            if not int(step.get("at_least", has)) <= has <= int(step.get("at_most", has)):
                raise RefusedError(402, "check_failed")
            return has
        if "update" in step:
            (self.frozen.add if step["frozen"] else self.frozen.discard)(step["update"])
        elif "hold" in step:
            self.take(step["hold"], int(step["amount"]))
            self.placed = Hold(step["hold"], step["to"], int(step["amount"]))
        else:
            return self.change_hold(at, step)
        return 0

    def change_hold(self, at: int, step: Json) -> int:
        hold = self.holds[step.get("capture") or step["adjust"]]
        if not hold.amount:
            raise RefusedError(402, "no_such_hold")
        amount = int(step.get("amount", hold.amount))
        if amount > hold.amount and ("capture" in step or "by" in step):
            raise RefusedError(409, "exceeds_hold")
        rest = amount if "adjust" in step else hold.amount - amount if step.get("keep") else 0
        if rest > hold.amount:
            self.take(hold.payer, rest - hold.amount)
        else:
            self.free[hold.payer] += hold.amount - rest
        hold.amount = rest
        hold.status = "held" if rest else "released" if "adjust" in step else "captured"
        if "adjust" in step:
            return 0
        hold.captured += amount
        return self.pay(at, hold.payer, step.get("to", hold.payee), amount)

    def take(self, payer: str, amount: int) -> None:
        if payer in self.frozen:
            raise RefusedError(402, "frozen")
        if amount > self.free[payer]:
            raise RefusedError(402, "insufficient_funds")
        self.free[payer] -= amount

    def pay(self, at: int, payer: str, payee: str, amount: int) -> int:
        if amount <= 0:
            return 0
        self.take(payer, amount)
        self.free[payee] += amount
        self.legs.append((at, payer, payee, str(amount)))
        return amount


def some_amount(near: int) -> str:
    return str(max(1, random.choice([near, near + 1, near // 2, near // 7, near // 7, 3])))


def some_step(books: Books, earlier: list[Json], family: list[str], outsiders: list[str]) -> Json:
    """Its amounts are often at the edge of what is allowed."""
    payer, sibling = random.sample(family, 2)
    near, kind = min(books.free[payer], 5000), random.random()
    live = [it for it, hold in books.holds.items() if hold.amount] + list(books.holds)[-1:]
    if kind < 0.4 and live:
        hold = books.holds[name := random.choice(live)]
        amount = {"amount": some_amount(hold.amount)}
        changes: list[Json] = [
            {"capture": name, "keep": True, **amount},
            {"adjust": name, **amount},
        ]
        steps: list[Json] = [
            {"capture": name},
            {"capture": name, **amount},
            {"capture": name, "to": random.choice(outsiders), "keep": True, **amount},
            *changes * 3,
            {"adjust": name, "amount": "0"},
        ]
        return random.choice(steps)
    if kind < 0.5:
        return {"check": payer, random.choice(["at_least", "at_most"]): some_amount(near)}
    if kind < 0.53 or (books.frozen and kind < 0.7):
        return {"update": next(iter(books.frozen), payer), "frozen": not books.frozen}
    step: Json = {"from": payer, "to": random.choice([sibling, sibling, *outsiders])}
    # The parent has all the funds, and must not give them away at once.
    measures = [("amount", some_amount(near)), ("up_to", some_amount(near * 2)), ("up_to", "all")]
    measure, asked = random.choice(measures[:2] if payer == family[0] else measures)
    results = [at for at, it in enumerate(earlier) if it.keys() & {"from", "capture", "check"}]
    if results and kind > 0.8:
        step["less"] = random.sample(results, random.randint(1, len(results)))
    return step | {measure: asked}


def some_entry(books: Books, family: list[str], outsiders: list[str]) -> list[Json]:
    steps: list[Json] = []
    for _ in range(random.choice([1, 1, 2, 3, 5])):
        steps.append(some_step(books, steps, family, outsiders))
    moves_money = any("check" not in it and "update" not in it for it in steps)
    if not moves_money or sum(bool(it.amount) for it in books.holds.values()) < 2:
        payer = random.choice([it for it in family if books.free[it]])
        amount = some_amount(min(books.free[payer], 5000))
        steps.append({"hold": payer, "to": random.choice(outsiders), "amount": amount})
    return steps
