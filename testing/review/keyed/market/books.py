"""The books of all currencies, from the whole feeds, and each account's states, from the events."""

from collections import defaultdict
from dataclasses import dataclass, replace

from ...books import Books, Fact
from ..entry_books import EntryBooks
from ..tellers import Json

SUPPLY = 2**63 - 1


class WholeBooks(EntryBooks):
    def __init__(self, closable: set[int], feeds: dict[int, list[Json]], *rest: object) -> None:
        #: A feed does not say when these were closed, so the events judge their returns.
        self.closable = closable
        self.currencies: defaultdict[int, int] = defaultdict(int)
        EntryBooks.__init__(self, feeds, *rest)

    def opened(self, fact: Fact, record: Json) -> None:
        Books.opened(self, fact, record)
        self.currencies[record["account"]] = record.get("currency", 0)

    def issued(self, fact: Fact, record: Json) -> None:
        is_once = len(self.histories[record["account"]]) == 1 and record["amount"] == str(SUPPLY)
        self.require(is_once, "currency", "a supply was not issued once and whole", record)
        self.change(fact, record["account"], int(record["amount"]))

    def requested(self, _fact: Fact, _record: Json) -> None:
        """It moves no money."""

    changed = noted = requested

    def change(self, fact: Fact, account: int, amount: int = 0, nonces: int = 0) -> None:
        if amount:
            is_own = self.currencies[account] == fact.record.get("currency", 0)
            self.require(is_own, "currency", f"account {account} has another currency", fact.record)
        Books.change(self, fact, account, amount, nonces)

    def takes(self, account: int, record: Json) -> bool:
        if account in self.closable:
            return bool(record["delivery"] == "credited")
        return account in self.histories and self.currencies[account] == record.get("currency", 0)

    def counts(self, account: int) -> bool:
        return self.currencies[account] == 0

    def flying(self, currency: int, height: int) -> int:
        """The money in receipts and in buckets that are on their way."""
        total = 0
        for it in self.in_flight(height):
            if (record := it.sent.record)["kind"] == "handed_over":
                own = (
                    x for x in self.residents[record["bucket"]] if self.currencies[x] == currency
                )
                total += sum(step.balance for x in own if (step := self.at(x, height)))
            elif record["kind"] == "stayed":
                legs = (x.record for x in self.cargoes[it.sent])
                total += sum(
                    int(x["transfer"]["amount"]) for x in legs if x.get("currency", 0) == currency
                )
            elif record.get("currency", 0) == currency:
                total += it.amount
        return total


@dataclass(frozen=True, slots=True)
class State:
    """An account, just after an event."""

    on_hand: int = 0
    held: int = 0
    lent: int = 0
    limit: int = 0
    is_frozen: bool = False
    is_closed: bool = False
    is_rekeyed: bool = False

    def after(self, event: Json) -> "State":
        family, _, verb = event["type"].partition(".")
        change = int(event["data"].get("change", 0))
        return replace(
            self,
            on_hand=self.on_hand + change,
            held=self.held - change * (family == "hold"),
            lent=self.lent + change * (family == "credit_line"),
            limit=int(event["data"]["limit"]) if verb == "limited" else self.limit * (verb != "closed"),
            is_frozen={"frozen": True, "unfrozen": False}.get(verb, self.is_frozen),
            is_closed={"closed": True, "reopened": False}.get(verb, self.is_closed),
            is_rekeyed=self.is_rekeyed or verb == "rekeyed",
        )

    @property
    def floor(self) -> int:
        """The part of the money on hand that cannot be spent."""
        return max(0, self.lent - self.limit)

    def shown(self) -> Json:
        """As a teller gives it."""
        amounts = {"balance": self.on_hand + self.held - self.lent, "held": self.held}
        amounts |= {"limit": self.limit, "available": max(0, self.on_hand - self.floor)}
        flags = {"frozen": self.is_frozen, "closed": self.is_closed}
        return {name: str(it) for name, it in amounts.items()} | flags


@dataclass(slots=True)
class Happening:
    """An event, with its place in the stream and its account's states around it."""

    index: int
    type: str
    time: str
    data: Json
    before: State
    after: State

    @property
    def account(self) -> int:
        return int(self.data["account"])

    @property
    def height(self) -> int:
        return int(self.data["anchored_height"])

    @property
    def deal(self) -> str | None:
        """The key of the deal that caused it."""
        metadata = self.data.get("metadata")
        return metadata.get("deal") if isinstance(metadata, dict) else None


def happenings(events: list[Json]) -> list[Happening]:
    states: defaultdict[str, State] = defaultdict(State)
    found = []
    for index, it in enumerate(events):
        before = states[it["data"]["account"]]
        after = states[it["data"]["account"]] = before.after(it)
        found.append(Happening(index, it["type"], it["timestamp"], it["data"], before, after))
    return found
