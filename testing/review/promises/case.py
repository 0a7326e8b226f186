"""What the judge works from: the record, the books, and when each fact was known.

A fact is *known* from the moment that any answer showed it, or anything later in its shard or its
account. Promises are named by their numbers in testing/review/promises.md.
"""

import hashlib
import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf

from ..books import RULES, Books, order_of
from .cast import SHARDS


def digest(records):
    return hashlib.sha256(json.dumps(records).encode()).hexdigest()


class Case:
    """It counts each promise's comparisons in `checks`, and keeps its breaches in `broken`."""

    def __init__(self, entries):
        self.calls, self.checks, self.broken = defaultdict(list), Counter(), defaultdict(list)
        for it in entries:
            self.calls[it["call"]].append(it)
        self.attempts = [it for it in entries if "outcome" in it]
        self.answers = [it for it in self.attempts if it["outcome"] == "answered"]
        self.stories = self.calls["story"]
        self.story_ends = [it["ended"] for it in self.stories]
        self.damaged, self.delays = defaultdict(list), None
        for it in self.calls["damaged"]:
            for node in it["nodes"]:
                self.damaged[node].append(it["ended"])

    def story(self, entry):
        index = bisect_left(self.story_ends, entry.get("ended", inf))
        if index < len(self.stories) or len(self.stories) == 1:
            return self.stories[min(index, len(self.stories) - 1)]
        return {"name": "the end", "ids": ""}

    def need(self, ids, holds, what, entry, got=None):
        for it in set(ids.split()):
            self.checks[it] += 1
            if not holds:
                self.broken[it].append((what, self.story(entry)["name"], got or entry))
        return holds

    def right(self, ids, holds, what, entry, got=None):
        """For an answer of the ledger. It also counts for its story, and for a damaged node."""
        times = self.damaged.get(entry.get("node"), ())
        ids += " B18" * any(0 < entry["ended"] - it < 15 for it in times)
        return self.need(f"{ids} B16 {self.story(entry)['ids']}", holds, what, entry, got)

    # The books.

    def open_books(self):
        feeds = defaultdict(list)
        for it in self.calls["feed"]:
            feeds[it["shard"]] += it["records"]

        def require(holds, rule, what, got):
            return self.need(RULES[rule][1], holds, what, {}, got)

        self.books = books = Books(feeds, self.supply, len(SHARDS), require)
        self.feeds, self.orders, self.steps = books.feeds, books.orders, books.histories
        facts = [it for feed in self.feeds.values() for it in feed]
        self.facts = {(it.record["shard"], it.record["place"]): it for it in facts}
        #: Each change of the money that payments have in flight.
        self.flights = []
        for it in books.receipts.values():
            if it.sent.record["kind"] != "handed_over":
                arrived = it.arrived.height if it.arrived else inf
                self.flights += [(it.sent.height, it.amount), (arrived, -it.amount)]
        self.flights.sort()

    def at(self, account, height):
        step = self.books.at(account, height)
        return (step.balance, step.nonce) if step else (0, 0)

    def in_flight(self, height):
        return self.flying[bisect_right(self.flights, height, key=lambda it: it[0])]

    # What was known, and when.

    def fact(self, record):
        return record and self.facts.get((record["shard"], record["place"]))

    def learn(self):
        self.flying, finals = [0, *accumulate(it[1] for it in self.flights)], []
        for entry in self.answers:
            reply, when = entry["reply"], entry["ended"]
            parts = [reply, *reply.get("payments", []), *reply.get("lines", [])]
            shown = [it[key] for it in parts for key in ("record", "delivery") if it.get(key)]
            for record in shown + reply.get("records", []):
                fact, height = self.fact(record), record.get("anchored_height")
                is_same = fact and all(fact.record.get(key) == it for key, it in record.items()
                                       if key not in ("anchored_height", "time_us"))  # fmt: skip
                if self.right("B5 B19", is_same, "a record was taken back", entry):
                    fact.known = min(fact.known, when)
                    if height:
                        self.right("B4 B6", height == fact.height, "final at another height", entry)
                        finals.append((when, height))
            for it in parts:
                if (fact := self.fact(it.get("record"))) and it.get("is_final"):
                    finals.append((when, fact.height))
                elif fact and it.get("delivery"):
                    finals.append((when, fact.height))  # A credit shows that its debit is final.
            if entry["call"] == "balances":
                finals.append((when, reply["anchored_height"]))
        self.by_reference = defaultdict(list)
        for fact in self.orders.values():
            order = order_of(fact.record)
            self.by_reference[order["payer"], order.get("reference")].append(fact)
        for it in self.calls["belief"]:
            facts = self.by_reference[it["payer"], it["reference"]]
            if it["paid"] and len(facts) == 1:
                facts[0].known = min(facts[0].known, it["ended"])
        self.moments = defaultdict(list)
        for account, steps in self.steps.items():
            for index, it in enumerate(steps):
                self.moments[account, it.balance, it.nonce].append(index)
        for entry in self.answers:
            if entry["call"] == "account" and (indexes := self.moments_of(entry)):
                fact = self.steps[entry["account"]][indexes[0]].fact
                fact.known = min(fact.known, entry["ended"])
        for facts in [
            *self.feeds.values(),
            *([it.fact for it in steps] for steps in self.steps.values()),
        ]:
            for earlier, later in zip(facts[-2::-1], facts[::-1]):
                earlier.known = min(earlier.known, later.known)
        finals.sort()
        self.final_times = [it[0] for it in finals]
        self.final_heights = [0, *accumulate((it[1] for it in finals), max)]

    def moments_of(self, entry):
        reply = entry["reply"]
        return self.moments.get(
            (entry["account"], int(reply.get("balance", -1)), reply.get("nonce"))
        )

    def final_height(self, when):
        return self.final_heights[bisect_left(self.final_times, when)]
