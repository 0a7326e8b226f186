"""Random entries against a model, while leaders are killed and buckets move, and after a restore."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

from testing.open_bugs.caller import Caller
from testing.open_bugs.deployed import Deployed
from testing.open_bugs.ledger import members
from testing.open_bugs.site import Site
from testing.open_bugs.waiting import eventually

Step = dict[str, Any]
SEED, WALLETS, ENTRIES_A_ROUND = 71, 4, 25


class Stopped(Exception):
    """The reason and the step that an entry must be answered with."""


@dataclass
class Wallet:
    """An account and its sub-accounts, as the manual says that they behave."""

    shop: str
    funds: dict[str, int]
    draws: random.Random
    holds: dict[str, tuple[str, int]] = field(default_factory=dict)
    paid: int = 0

    def draw(self, earlier: list[Step]) -> Step:
        pick, amount = self.draws.choice, str(self.draws.choice([1, 2, 5, 20, 90]))
        own, other = self.draws.sample(sorted(self.funds), 2)
        hold = pick(list(self.holds)[-2:] or [None])
        results = [at for at, it in enumerate(earlier) if {"from", "check", "capture"} & set(it)]
        less = [it for it in results if self.draws.random() < 0.3]
        payment = {"from": own, "to": pick([other, other, self.shop]), "less": less}
        choices = [payment | {"amount": amount}, payment | {"up_to": amount}]
        choices += [{"from": own, "to": other, "less": less, "up_to": "all"}]
        choices += [{"check": own, pick(["at_least", "at_most"]): amount}] * bool(earlier)
        if not any("hold" in it for it in earlier):
            choices += [{"hold": own, "to": self.shop, "amount": amount}]
        if hold:
            choices += [{"adjust": hold, "amount": pick([amount, amount, "0"])}]
            choices += [{"capture": hold, "amount": pick("125"), "keep": pick([True, True, False])}]
        return pick(choices)

    def run(self, steps: list[Step]) -> list[tuple[int, int]]:
        """Gives the step and the amount of each leg. A new hold is kept under the id `new`."""
        funds, holds, legs = dict(self.funds), dict(self.holds), []
        results: list[int] = []

        def take(account: str, amount: int) -> None:
            if funds[account] < amount:
                raise Stopped("insufficient_funds", len(results))
            funds[account] -= amount

        for step in steps:
            result = amount = int(step.get("amount", 0))
            if "check" in step:
                result = funds[step["check"]]
                if not int(step.get("at_least", 0)) <= result <= int(step.get("at_most", result)):
                    raise Stopped("check_failed", len(results))
            elif "hold" in step:
                take(step["hold"], amount)
                holds["new"] = step["hold"], amount
            elif "from" in step:
                has, less = funds[step["from"]], sum(results[it] for it in step["less"])
                if "up_to" in step:
                    amount = has if step["up_to"] == "all" else int(step["up_to"])
                result = max(0, min(amount - less, has if "up_to" in step else amount))
                take(step["from"], result)
                funds[step["to"]] = funds.get(step["to"], 0) + result
            else:
                hold = step.get("adjust") or step["capture"]
                payer, held = holds[hold]
                if not held:
                    raise Stopped("no_such_hold", len(results))
                if "capture" in step and amount > held:
                    raise Stopped("exceeds_hold", len(results))
                rest = amount if "adjust" in step else (held - amount) * step["keep"]
                funds[payer] += held
                take(payer, rest + amount * ("capture" in step))
                holds[hold] = payer, rest
                funds[self.shop] = funds.get(self.shop, 0) + amount * ("capture" in step)
            if result and {"from", "capture"} & set(step):
                legs.append((len(results), result))
            results.append(result)
        self.paid += funds.pop(self.shop, 0)
        self.funds, self.holds = funds, holds
        return legs

    def play(self, teller: Caller) -> set[str]:
        """Makes some entries, and gives their outcomes."""
        seen = set()
        for _ in range(ENTRIES_A_ROUND):
            steps: list[Step] = []
            for _ in range(self.draws.randint(1, 4)):
                steps.append(self.draw(steps))
            answer = teller.post("entries", {"steps": steps, "wait_for": "acknowledged"})
            try:
                legs = self.run(steps)
            except Stopped as stop:
                assert (answer["reason"], answer["step"]) == stop.args, (steps, answer)
                seen.add(answer["reason"])
                continue
            assert [(it["step"], int(it["amount"])) for it in answer.ok()["legs"]] == legs, steps
            if "new" in self.holds:
                self.holds[answer["hold"]] = self.holds.pop("new")
            seen.add("paid" if legs else answer["status"])
        return seen

    def check(self, teller: Caller) -> None:
        for name, funds in self.funds.items():
            account = teller.account(name)
            held = sum(amount for payer, amount in self.holds.values() if payer == name)
            assert (int(account["available"]), int(account["held"])) == (funds, held), name


def open_wallet(ledger: Deployed, teller: Caller, number: int) -> Wallet:
    parent = teller.open(f"wallet-{number}")
    labels = ["promo", "savings"]
    children = [teller.open(it, parent=parent) for it in labels]
    for account in [parent, *children]:
        ledger.pay(0, account, 400)
    names = [parent] + [f"@wallet-{number}~{it}" for it in labels]
    return Wallet("@shop", dict.fromkeys(names, 400), random.Random(SEED + number))


def leader_of(ledger: Deployed, shard: int) -> str:
    def find() -> str | None:
        status = ledger.status()
        return next((it for it in members(shard) if status.get(it, {}).get("leading")), None)

    return eventually("a leader", find)


def test_random_entries_are_exact_through_kills_moves_and_a_restore(site: Site) -> None:
    old = Deployed(site, shards=2).init().boot()
    teller, seen = old.custodian(), set()
    teller.open("shop")
    wallets = [open_wallet(old, teller, it) for it in range(WALLETS)]
    parents = [next(iter(it.funds)) for it in wallets]
    with ThreadPoolExecutor(WALLETS) as pool:
        for turn in range(4):
            plays = [pool.submit(it.play, teller) for it in wallets]
            if turn % 2:
                moved = parents[turn]
                old.ask("move", int(moved) % 4096, "--to", 1 - old.shard_of(moved))
            else:
                leader = leader_of(old, turn // 2)
                old.kill(leader)
                old.start(leader)
            seen.update(*(it.result() for it in plays))
    assert seen >= {"paid", "done", "insufficient_funds", "check_failed", "no_such_hold"}
    for wallet in wallets:
        wallet.check(teller)
    old.ask("audit")

    # One hold that has changed is still open, and another is about to expire.
    parent = parents[0]
    old.pay(0, parent, 30)
    steps = [{"hold": parent, "to": "@shop", "amount": "10"}]
    kept, brief = (teller.post("entries", {"steps": steps}).ok()["hold"] for _ in range(2))
    teller.post(f"holds/{kept}/adjust", {"amount": "20"}).ok()
    wallets[0].funds[parent] += 10
    wallets[0].holds["kept"] = parent, 20
    old.ask("backup", "before")
    old.kill_all()

    new = Deployed(site, "new", shards=2, has_store=False).restore("before", old).boot()
    shutil.copy(site.root / "teller.key", site.root / "desk.key")
    new.appoint("desk")
    new.local("teller", "accept-restore", "--config", "desk")
    teller = new.serve("desk")
    live = [it["id"] for it in teller.get(f"accounts/{parent}/holds").ok()["holds"]]
    [kept], [brief] = ([it for it in live if it.startswith(f"{id}-r")] for id in (kept, brief))
    teller.post(f"holds/{brief}/adjust", {"expires_in_s": 1}).ok()
    eventually("expiry", lambda: teller.get(f"holds/{brief}").ok()["status"] == "expired" or None)
    for wallet in wallets:
        wallet.check(teller)
    teller.post(f"holds/{kept}/capture", {"amount": "15", "keep": True}).ok()
    assert teller.get(f"holds/{kept}").ok()["amount"] == "5"
    assert teller.balance("@shop") == 15 + sum(it.paid for it in wallets)
    new.ask("audit")
