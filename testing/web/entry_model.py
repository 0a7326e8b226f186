"""Random entries, and what the manual says that each does. It shares nothing with the ledger."""

import copy
import random
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]


@dataclass(frozen=True)
class Leg:
    step: int
    payer: str
    payee: str
    amount: int
    reference: str
    hold: str | None


@dataclass
class Hold:
    payer: str
    payee: str
    reference: str
    left: int
    #: The legs that were paid from it.
    captures: list[Leg] = field(default_factory=list)


class Declined(Exception):
    """The entry's `step` cannot be done, for `reason`."""

    def __init__(self, step: int, reason: str) -> None:
        self.step, self.reason = step, reason


@dataclass
class Model:
    #: What each payer can spend.
    funds: dict[str, int]
    holds: dict[str, Hold] = field(default_factory=dict)

    def after(self, steps: list[Json]) -> tuple["Model", list[Leg]]:
        """The state that `steps` leave, and their legs. It raises `Declined`."""
        state, legs, results = copy.deepcopy(self), list[Leg](), list[int]()
        for position, step in enumerate(steps):
            leg = state._run(position, step, results)
            legs += [leg] if leg else []
            paid = leg.amount if leg else 0
            results.append(state.funds[step["check"]] if "check" in step else paid)
        return state, legs

    def _run(self, position: int, step: Json, results: list[int]) -> Leg | None:
        if "check" in step:
            if self.funds[step["check"]] < int(step["at_least"]):
                raise Declined(position, "check_failed")
            return None
        if "from" not in step:
            return self._change_hold(position, step)
        payer, less = step["from"], sum(results[it] for it in step.get("less", []))
        amount = int(step.get("amount") or step["up_to"]) - less
        amount = min(amount, self.funds[payer]) if "up_to" in step else amount
        if amount <= 0:
            return None
        self._debit(position, payer, amount)
        return Leg(position, payer, step["to"], amount, step["reference"], None)

    def _change_hold(self, position: int, step: Json) -> Leg | None:
        name = step.get("capture") or step["adjust"]
        hold = self.holds[name]
        if hold.left == 0:
            raise Declined(position, "no_such_hold")
        if "adjust" in step:
            self._debit(position, hold.payer, int(step["amount"]) - hold.left)
            hold.left = int(step["amount"])
            return None
        amount = int(step.get("amount", hold.left))
        kept = hold.left - amount if step.get("keep") else 0
        self.funds[hold.payer] += hold.left - amount - kept
        hold.left = kept
        leg = Leg(position, hold.payer, step.get("to", hold.payee), amount, step["reference"], name)
        hold.captures.append(leg)
        return leg

    def _debit(self, position: int, payer: str, amount: int) -> None:
        if amount > self.funds[payer]:
            raise Declined(position, "insufficient_funds")
        self.funds[payer] -= amount


@dataclass
class Author:
    """Makes entries that are valid, and of which some are declined."""

    dice: random.Random
    #: Those of one bucket.
    payers: list[str]
    #: A payer in another bucket.
    sponsor: str
    payees: list[str]

    def entry(self, name: str, model: Model, holds: list[str]) -> list[Json]:
        """It changes some of the `holds`, or else it travels."""
        travels, steps = not holds, list[Json]()
        for position in range(self.dice.randint(2, 5)):
            try:
                state, _ = model.after(steps)
            except Declined:
                break
            if not travels and self.dice.random() < 0.6:
                step = self._change(state, self.dice.choice(holds))
            elif steps and self.dice.random() < 0.15:
                step = {"check": self.dice.choice(self.payers), "at_least": "1"}
            else:
                step = self._payment(self.sponsor if travels and position == 1 else None, steps)
            has_leg = "from" in step or "capture" in step
            steps.append(step | ({"reference": f"{name}-step-{position}"} if has_leg else {}))
        return steps

    def _change(self, state: Model, hold: str) -> Json:
        left, dice = state.holds[hold].left, self.dice
        if dice.random() < 0.35:
            return {"adjust": hold, "amount": str(dice.choice([0, 0, 30, 150]))}
        step: Json = {"capture": hold}
        if left > 1 and dice.random() < 0.7:
            step |= {"amount": str(dice.randint(1, left)), "keep": dice.random() < 0.7}
        return step | ({"to": dice.choice(self.payees)} if dice.random() < 0.3 else {})

    def _payment(self, payer: str | None, earlier: list[Json]) -> Json:
        dice = self.dice
        step: Json = {"from": payer or dice.choice(self.payers), "to": dice.choice(self.payees)}
        step[dice.choice(["amount", "amount", "up_to"])] = str(dice.choice([5, 100, 100, 400]))
        results = [at for at, it in enumerate(earlier) if "adjust" not in it]
        return step | ({"less": [dice.choice(results)]} if results and dice.random() < 0.4 else {})
