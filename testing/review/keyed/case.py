"""What the judges share: the record, the books, and the count of each promise's checks."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from math import inf
from typing import Any

from ..books import RULES, Books, Fact, Step
from .entry_books import EntryBooks
from .tellers import Json


class PlainBooks(EntryBooks):
    def is_next(self, sequence: int, due: int) -> bool:
        """Other currencies share the channels. The market's books have those, and allow no gap."""
        return sequence >= due

    def cancelled(self, fact: Fact, record: Json) -> None:
        what = "a plain feed has a cancellation for an account that it never opened"
        if self.require(record["payer"] in self.histories, "plain", what, record):
            Books.cancelled(self, fact, record)


class Case:
    def __init__(self, entries: list[Json]) -> None:
        self.entries = entries
        self.calls: defaultdict[str, list[Json]] = defaultdict(list)
        for it in entries:
            self.calls[it["call"]].append(it)
        self.checks: Counter[str] = Counter()
        self.broken: defaultdict[str, list[tuple[str, str, Any]]] = defaultdict(list)
        #: When each reference was first sent by a call that was not refused.
        self.sent: dict[str, float] = {}
        #: When an answer called a payment final, and the height that anchors the payment.
        self.finals: list[tuple[float, int]] = []

    def need(self, ids: str, holds: object, what: str, got: Any, when: float = inf) -> bool:
        for it in ids.split():
            self.checks[it] += 1
            if not holds:
                stories = (it["name"] for it in self.calls["story"] if it["ended"] >= when)
                self.broken[it].append((what, next(stories, "the end"), got))
        return bool(holds)

    def open_books(self) -> None:
        closed = self.calls["closed"][0]
        feeds = {it["shard"]: it["records"] for it in self.calls["feed"]}

        def require(holds: object, rule: str, what: str, got: Any) -> bool:
            return self.need(RULES[rule][1], holds, what, got)

        self.books = PlainBooks(feeds, closed["supply"], closed["first_shards"], require)
        #: The debits that have each reference.
        self.debits: defaultdict[str, list[Fact]] = defaultdict(list)
        for feed in self.books.feeds.values():
            for fact in feed:
                if fact.record["kind"] in ("paid", "sent"):
                    self.debits[fact.record["transfer"]["reference"]].append(fact)

    def spread_knowledge(self) -> None:
        """Whoever was shown a fact was also shown the earlier ones of its shard and accounts."""
        histories = {
            it: [step.fact for step in steps] for it, steps in self.books.histories.items()
        }
        for facts in [*self.books.feeds.values(), *histories.values()]:
            for later, earlier in pairwise(reversed(facts)):
                earlier.known = min(earlier.known, later.known)
        #: For each step of each account, a time before which it cannot have happened.
        self.earliest = {
            account: list(accumulate(map(self.first_sent, facts), max))
            for account, facts in histories.items()
        }

    def first_sent(self, fact: Fact) -> float:
        return self.sent.get(fact.record.get("transfer", {}).get("reference"), -inf)

    def steps_between(self, account: int, began: float, ended: float) -> list[Step]:
        """The states that an account can have had at some instant between two times."""
        steps: list[Step] = self.books.histories[account]
        first = bisect_left(steps, began, key=lambda it: it.fact.known) - 1
        return steps[max(first, 0) : bisect_left(self.earliest[account], ended)]
