"""The books: the shards' final feeds, replayed in the order of their anchored heights.

A fact is *known* from the moment that any answer showed it, or anything later in its shard or its
account. Promises are named by their numbers in testing/review/promises.md.
"""

import hashlib
import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf

from ..books import BUCKETS, place, ticket
from .cast import MERCHANT


def digest(records):
    return hashlib.sha256(json.dumps(records).encode()).hexdigest()


class Fact:
    __slots__ = ("end", "height", "known", "order", "record", "sent")

    def __init__(self, record):
        self.record, self.height = record, record["anchored_height"]
        #: When anybody first knew of it, and when its order was first sent.
        self.known, self.sent = inf, inf
        self.order = record.get("transfer") or record
        #: Where the money of a `sent` ended up, and whether that was with the payee.
        self.end = None

    @property
    def state(self):
        if self.record["kind"] == "sent":
            return self.end and self.end[1]
        return {"paid": "credited"}.get(self.record["kind"], self.record["kind"])


class Books:
    """It also counts each promise's comparisons in `checks`, and keeps its breaches in `broken`."""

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

    def replay(self):
        self.feeds = defaultdict(list)
        for it in self.calls["feed"]:
            self.feeds[it["shard"]] += map(Fact, it["records"])
        facts = [it for feed in self.feeds.values() for it in feed]
        self.facts = {(it.record["shard"], it.record["place"]): it for it in facts}
        genesis = Fact({"anchored_height": 0, "kind": "genesis"})
        #: Each account's (fact, balance, nonce, cursor), and each change of the money in flight.
        self.steps, self.flights = {0: [(genesis, self.supply, 0, (0, 0, 0))]}, []
        self.orders, self.tickets, self.epochs, genesis.known = {}, {}, Counter(), -inf
        self.sent_back = set()
        for fact in sorted(facts, key=lambda it: it.height):
            self.apply(fact, fact.record, fact.order)
        for left, _ in self.tickets.values():
            self.need("B15 B8 B1 D21", False, "a receipt or a bucket never arrived", left.record)

    def change(self, fact, account, amount, nonces=0):
        steps = self.steps.get(account)
        if self.need("B1", steps, "an account that was never opened changed", fact.record):
            _, balance, nonce, _ = steps.pop() if steps[-1][0] is fact else steps[-1]
            cursor = self.epochs[account % BUCKETS], *place(fact.record["place"])[1:]
            steps.append((fact, balance + amount, nonce + nonces, cursor))
            self.need("B1", balance + amount >= 0, "an account was overdrawn", fact.record)

    def apply(self, fact, record, order):
        kind, amount = record["kind"], int(order.get("amount", 0))
        if kind == "opened":
            self.need("B1", record["account"] not in self.steps, "opened twice", record)
            self.steps[record["account"]] = [(fact, 0, 0, ())]
            self.change(fact, record["account"], 0)
        elif kind in ("received", "adopted"):
            self.arrive(fact, record, order, amount)
        elif kind == "handed_over":
            self.tickets[ticket(record["ticket"])] = fact, fact
        else:
            key = order["payer"], order["nonce"]
            _, balance, nonce, _ = self.steps[order["payer"]][-1]
            self.need("B2", key not in self.orders, "a nonce was used twice", record)
            self.need("B10", order["nonce"] == nonce, "not the next nonce", record)
            if record.get("reason") == "insufficient_funds":
                self.need("D5", balance < amount, "money could not be spent", record)
            if record.get("reason") == "no_such_payee":
                self.need("D6", order["payee"] not in self.steps, "the payee exists", record)
            self.orders[key] = fact
            self.change(fact, order["payer"], -amount * (kind in ("paid", "sent")), 1)
            if kind == "paid":
                self.change(fact, order["payee"], amount)
            elif kind == "sent":
                self.tickets[ticket(record["ticket"])] = fact, fact
                self.flights.append((fact.height, amount))

    def arrive(self, fact, record, order, amount):
        left, origin = self.tickets.pop(ticket(record["ticket"]), (None, None))
        ids = "B8 B15 B2" + " B23" * (order.get("payee") == MERCHANT)
        if not self.need(ids, left, "it arrived twice, or before it left", record):
            return
        self.need("B9", left.height < fact.height, "credited before its debit was final", record)
        if record["kind"] == "adopted":
            self.epochs[record["bucket"]] = record["epoch"]
            self.need(
                "D20 D21", record["total"] == left.record["total"], "a bucket changed", record
            )
            return
        self.need("B8", order == origin.order, "a receipt changed on its way", record)
        is_unopened = order["payee"] not in self.steps
        if record["delivery"] == "returned":
            self.need("D6", is_unopened, "it was sent back, though the payee exists", record)
            self.sent_back.add(origin)
        if record.get("onward"):
            self.tickets[ticket(record["onward"])] = fact, origin
            return
        is_back = record["is_return"] or record["delivery"] == "refunded"
        # A payee may be opened while money is on its way back.
        is_due_back = origin in self.sent_back or (is_unopened and not record["is_return"])
        self.need("D6", is_back == is_due_back, "it went to the wrong party", record)
        self.change(fact, order["payer" if is_back else "payee"], amount)
        self.flights.append((fact.height, -amount))
        origin.end = fact, "returned" if is_back else "credited"

    def at(self, account, height):
        steps = self.steps.get(account, [])
        count = bisect_right(steps, height, key=lambda it: it[0].height)
        return steps[count - 1][1:3] if count else (0, 0)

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
            self.by_reference[fact.order["payer"], fact.order.get("reference")].append(fact)
        for it in self.calls["belief"]:
            facts = self.by_reference[it["payer"], it["reference"]]
            if it["paid"] and len(facts) == 1:
                facts[0].known = min(facts[0].known, it["ended"])
        self.moments = defaultdict(list)
        for account, steps in self.steps.items():
            for index, it in enumerate(steps):
                self.moments[account, *it[1:3]].append(index)
        for entry in self.answers:
            if entry["call"] == "account" and (indexes := self.moments_of(entry)):
                fact = self.steps[entry["account"]][indexes[0]][0]
                fact.known = min(fact.known, entry["ended"])
        for facts in [
            *self.feeds.values(),
            *([it[0] for it in steps] for steps in self.steps.values()),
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
