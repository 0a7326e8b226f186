"""Holds every answer about a deal against the other answers, the books and the events."""

from collections import defaultdict
from datetime import datetime
from math import inf

from ...api import payments
from ...books import Fact
from ..cast import ACCOUNTS, WAITERS
from ..tellers import Json, is_transient
from . import controls, stream
from .stream import Market

#: The refusals that each kind of deal can deserve. Those with a rule are checked below.
REFUSALS = {
    "pay": ["not_owner"],
    "capture": ["exceeds_hold"],
    "refund": ["exceeds_refundable"],
}
#: The promise about each kind of deal.
PROMISES = {"pay": "B27", "exchange": "B49", "sweep": "D113", "refund": "B51", "update": "D112"}
PROMISES |= dict.fromkeys(["hold", "capture", "release"], "B50")
UPDATES = {"frozen": ("unfrozen", "frozen"), "closed": ("reopened", "closed")}
UPDATES |= {"limit": ("limited", "limited"), "owner": ("rekeyed", "rekeyed")}


def judge(entries: list[Json]) -> Market:
    case = Market(entries)
    if not case.calls["all events"]:
        return case
    case.open_books()
    stream.check(case)
    attempts = defaultdict(list)
    for it in sorted(case.calls["deal"] + case.calls["cancel deal"], key=lambda it: it["ended"]):
        attempts[it["deal"]["key"]].append(it)
    deals = {key: Deal(case, it) for key, it in attempts.items()}
    for deal in deals.values():
        deal.check()
    check_holds(case, list(deals.values()))
    check_refunds(case, deals)
    check_owners(case)
    check_strays(case)
    controls.check(case)
    return case


def verdict(entry: Json) -> str | None:
    """What an answer says became of its key, if it says."""
    reply = entry["reply"] or {}
    if entry["code"] not in (200, 402):
        return {"key_cancelled": "cancelled", "partly_returned": "done"}.get(
            reply.get("reason", "")
        )
    if (reply.get("kind"), reply.get("status")) == ("exchange", "in_flight"):
        return None  # It may still be declined.
    if reply.get("status") == "declined":
        return str(reply["reason"])
    return "cancelled" if reply.get("status") == "cancelled" else "done"


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Deal:
    def __init__(self, case: Market, attempts: list[Json]) -> None:
        self.case, self.attempts, self.asked = case, attempts, attempts[0]["deal"]
        self.kind, self.content = self.asked["kind"], self.asked["content"]
        self.told = [it for it in attempts if verdict(it)]
        self.verdict = verdict(self.told[0]) if self.told else None
        self.is_done = self.verdict == "done"
        sides = [self.content[it] for it in ("sell", "buy") if it in self.content]
        legs = sides or self.content.get("legs", [self.content])
        self.legs = [it for it in legs if "reference" in it]
        self.debits: list[Fact] = [it for leg in self.legs for it in case.debits[leg["reference"]]]
        self.debits = [it for it in self.debits if not self.is_between_dealer_and_till(it)]
        if not self.is_done:  # A later shard may have declined it.
            self.debits = [
                it for it in self.debits if (it.record["kind"], it.state) != ("debited", "returned")
            ]
        self.events = case.of_deal[self.asked["key"]]

    def is_between_dealer_and_till(self, debit: Fact) -> bool:
        """Such a payment has the reference of the dealer's leg, and is no leg itself."""
        if self.kind != "exchange":
            return False
        named = self.content["buy"]["from"]
        dealer = int(self.case.numbers.get(named[1:], named))
        ends = {int(debit.record["transfer"][it]) for it in ("payer", "payee")}
        return dealer in ends and not ends <= set(self.case.numbers.values())

    @property
    def amount(self) -> int:
        return sum(int(it.record["transfer"]["amount"]) for it in self.debits)

    def refusals(self, reason: str) -> list[Json]:
        return [it for it in self.attempts if (it["reply"] or {}).get("reason") == reason]

    def need(self, ids: str, holds: object, what: str, entry: Json | None = None) -> None:
        entry = entry or self.attempts[-1]
        got = holds or (entry, self.verdict, [it.record for it in self.debits], self.events)
        self.case.need(ids, holds, what, got, entry["ended"])

    @property
    def is_left_to_a_new_owner(self) -> bool:
        """A teller can neither use nor cancel a key of an account that it has given away."""
        refused = {it["call"] for it in self.refusals("not_owner")}
        changes = {it.type for it in self.case.of_account[self.asked["scope"]]}
        is_unused = not self.debits and not self.events
        return "account.rekeyed" in changes and refused >= {"deal", "cancel deal"} and is_unused

    def check(self) -> None:
        self.need("B34", self.told or self.is_left_to_a_new_owner, "no outcome")
        for it in self.attempts:
            if verdict(it):
                self.need("B26 D111", verdict(it) == self.verdict, "a key has two outcomes", it)
            elif it["code"] != 200 and not is_transient(it["code"]):
                is_due = it["reply"]["reason"] in REFUSALS.get(self.kind, [])
                self.need("D100", is_due, f"a valid {self.kind} got {it['reply']['reason']}", it)
        own = [it["reply"] for it in self.told if it["call"] == "deal" and "id" in it["reply"]]
        self.need("B26 D111", len({it["id"] for it in own}) < 2, "a key has two ids")
        firsts = [it for it in self.told if it["reply"].get("replayed") is False]
        self.need("D98", len(firsts) < 2, "two calls were told that they used the key")
        self.check_effects()

    def check_effects(self) -> None:
        ids, what = f"{PROMISES[self.kind]} D111", f"a {self.kind} did not do just what it said"
        if self.kind == "update":
            field, value = next(iter(self.content.items()))
            due = [f"account.{UPDATES[field][bool(value)]}"] * self.is_done
            made = [it.type for it in self.events if it.type.startswith("account.")]
            self.need(ids, made == due, what)
            return
        shown = [it["reply"].get("transfer", it["reply"]) for it in self.told]
        told = [it for it in shown if it.get("legs") is not None]
        legs = self.legs if self.is_done and (self.kind != "sweep" or told[-1]["legs"]) else []
        got = [it.record["transfer"] for it in self.debits]
        holds = [it["reference"] for it in got] == [it["reference"] for it in legs]
        for leg, transfer in zip(legs, got, strict=False):
            holds &= leg.get("amount", transfer["amount"]) == transfer["amount"]
            if "to" in leg and self.kind != "hold":
                holds &= self.case.numbers.get(leg["to"][1:], leg["to"]) in (
                    transfer["payee"],
                    str(transfer["payee"]),
                )
        blocks = {(it.record["shard"], it.block) for it in self.debits}
        holds &= len(blocks) < 2 or all(it.record["kind"] == "debited" for it in self.debits)
        holds &= self.kind != "exchange" or all(it.state == "credited" for it in self.debits)
        self.need(ids, holds, what)
        for reply in told if self.is_done else []:
            for leg, debit in zip(reply["legs"], self.debits, strict=False):
                is_true = leg["status"] in (debit.state, "in_flight")
                is_true &= leg["amount"] == debit.record["transfer"]["amount"]
                self.need("D95", is_true, "a leg's wrong status or amount")


def check_holds(case: Market, deals: list[Deal]) -> None:
    ends, lives = defaultdict(list), defaultdict(list)
    for deal in deals:
        ends[deal.asked.get("hold")].append(deal)
    for it in case.happenings:
        if it.type.startswith("hold."):
            lives[it.data["hold"]].append(it)
    for account in case.escrows:
        steps = case.whole.histories[account][1:]
        transfers = [it.fact.record["transfer"] for it in steps]
        holds = len(steps) % 2 == 0 and not any(it.balance for it in steps[1::2])
        pairs = zip(transfers[::2], transfers[1::2], strict=False)
        holds &= all(into["payer"] == out["payee"] for into, out in pairs)
        case.need("B50", holds, "a hold was not paid once and given back whole", transfers)
    finals = {}
    for hold, life in lives.items():
        is_whole = [it.type for it in life] == ["hold.placed", "hold.released"]
        if not case.need("B50", is_whole, "a hold did not end once", life):
            continue
        placed, released = life
        amount, expiry = int(placed.data["amount"]), seconds(placed.data["expires_at"])
        winners = [it for it in ends[hold] if it.is_done]
        due = [released.deal] if released.deal else []
        holds = [it.asked["key"] for it in winners] == due
        case.need("B50", holds, "a hold was not ended by the one key that was told so", life)
        for deal in winners:
            deal.need("B50", deal.amount <= amount, "more was captured than held")
            if deal.kind == "capture":
                deal.need("D114", seconds(released.time) <= expiry, "captured after its time")
        if not winners:
            case.need("D114", seconds(released.time) >= expiry, "it expired too soon", life)
        for deal in ends[hold]:
            for entry in deal.refusals("exceeds_hold"):
                deal.need("B50", int(deal.content["amount"]) > amount, "it fits the hold", entry)
            if deal.verdict == "no_such_hold" and deal.events:
                deal.need("B50", deal.events[0].index > released.index, "the hold had not ended")
        finals[hold] = "expired", inf
        for deal in winners:
            finals[hold] = f"{deal.kind}d", deal.told[0]["ended"]
    for entry in case.calls["hold"]:
        if not is_transient(entry["code"]):
            status, known = finals.get(entry["hold"], ("none", inf))
            allowed = [status] if known < entry["began"] else [status, "held"]
            legs = [leg for it in ends[entry["hold"]] for leg in it.debits]
            # A capture that has come back has paid nobody.
            if legs and all(it.state == "returned" for it in legs):
                allowed.append("released")
            holds = entry["reply"]["status"] in allowed
            case.need("B50 D99", holds, "a hold's status is false", (entry, status), entry["ended"])


def check_refunds(case: Market, deals: dict[str, Deal]) -> None:
    refunds = defaultdict(list)
    for deal in deals.values():
        if deal.kind == "refund":
            refunds[deal.asked["of"]].append(deal)
    for key, own in refunds.items():
        original, total = deals[key], sum(it.amount for it in own)
        original.need("B51", total <= original.amount, "refunds add up to more than their leg")
        for deal in own:
            for debit in deal.debits:
                back, forth = debit.record["transfer"], original.debits[0].record["transfer"]
                is_back = (back["payer"], back["payee"]) == (forth["payee"], forth["payer"])
                deal.need("B51", is_back, "a refund did not go back")
            for entry in deal.refusals("exceeds_refundable"):
                is_true = int(deal.content.get("amount", 1)) > original.amount - total
                deal.need("B51", is_true and not deal.is_done, "enough was left", entry)
    for entry in case.calls["refunds"]:
        if not is_transient(entry["code"]):
            own = refunds[entry["of"]]
            least = sum(it.amount for it in own if it.told[0]["ended"] < entry["began"])
            got = int(entry["reply"].get("refunded", -1))
            holds = least <= got <= sum(it.amount for it in own)
            case.need("B51 D99", holds, "a false sum of refunds", entry, entry["ended"])


def check_owners(case: Market) -> None:
    for entry in case.calls["old owner"]:
        holds = not case.debits[entry["orders"][0]["reference"]]
        case.need("B47", holds, "an account's old key paid", entry, entry["ended"])
    for entry in case.calls["new owner"]:
        if any(it["state"] not in ("unknown", "refused") for it in payments(entry)):
            holds = len(case.debits[entry["orders"][0]["reference"]]) == 1
            case.need("B47", holds, "an account's new key did not pay", entry, entry["ended"])


def check_strays(case: Market) -> None:
    """At rest, only tills and the import's accounts have no name that the traders know."""
    issuers = {it["issuer"] for it in case.calls["currencies"][0]["listed"]}
    imported = {it["account"] for it in case.calls["imported"]}
    known = {*ACCOUNTS, *WAITERS, *issuers, *case.numbers.values(), *imported}
    for account, steps in case.whole.histories.items():
        if account not in known and len(steps) > 1:
            case.need(
                "D115", not steps[-1].balance, "money is left in a till", (account, steps[-3:])
            )
    for it in case.calls["imported"]:
        events = case.of_account[it["account"]]
        holds = events and events[-1].after.shown()["balance"] == str(it["due"]) == it["shown"]
        case.need("B56", holds, "a line did not get its balance once", (it, events), it["ended"])
