"""The books: all shards' feeds, replayed by the documents' rules into each account's history."""

from bisect import bisect_right
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from math import inf

BUCKETS = 4096
#: Each rule of the books: its name in checker.py, and its promises in promises.md.
RULES = {
    "order": ("feed", "D16"),
    "balance": ("P4", "B1"),
    "hand-over": ("P4", "B1 D20 D21"),
    "nonce": ("P6", "B2 B10"),
    "once": ("P5", "B2 B8 B15 B23"),
    "unchanged": ("P5", "B8 D20 D21"),
    "final first": ("P5", "B9"),
    "delivery": ("P5", "B8 D6"),
    "arrives": ("P10", "B1 B8 B15 D21"),
    "decline": ("decline", "D5 D6"),
    "currency": ("P4", "B48"),
    "plain": ("feed", "D118"),
}


def place(text):
    """(epoch, height, index). Only a statement's cursor has an epoch."""
    epoch, _, rest = text.partition("@")[0].rpartition(":")
    return (int(epoch or 0), *map(int, rest.split(".")))


def ticket(fields):
    return fields["source"], fields["destination"], fields["sequence"]


def order_of(record):
    """The order that made this record, as it was signed."""
    if record["kind"] == "cancelled":
        return {"kind": "cancel", "payer": record["payer"], "nonce": record["nonce"]}
    return {"kind": "pay", **record["transfer"]}


@dataclass(eq=False, slots=True)
class Fact:
    """A record of the final feed."""

    record: dict
    #: When any client first had an answer that shows this, or anything later in its shard.
    known: float = inf
    #: For a receipt that was sent: where its money ended up.
    delivery: "Fact | None" = None

    @property
    def height(self):
        return self.record["anchored_height"]

    @property
    def block(self):
        return place(self.record["place"])[1]

    @property
    def state(self):
        """How an order ended."""
        if self.record["kind"] not in ("sent", "debited"):
            return {"paid": "credited"}.get(self.record["kind"], self.record["kind"])
        if not self.delivery:
            return "in_flight"
        arrival = self.delivery.record
        is_back = arrival.get("is_return") or arrival["delivery"] == "refunded"
        return "returned" if is_back else "credited"


@dataclass(slots=True)
class Step:
    """An account, just after a fact."""

    fact: Fact
    cursor: tuple
    balance: int
    nonce: int


@dataclass(slots=True)
class Receipt:
    sent: Fact
    amount: int
    is_return: bool
    arrived: Fact | None = None


class Books:
    def __init__(self, feeds, supply, first_shards, require):
        self.require = require
        self.feeds = {shard: [Fact(it) for it in feed] for shard, feed in feeds.items()}
        self.places = {shard: [place(it["place"]) for it in feed] for shard, feed in feeds.items()}
        genesis = Fact({"anchored_height": 0, "shard": 0, "place": "0.0"}, -inf)
        self.histories = {0: [Step(genesis, (0, 0, 0), supply, 0)]}
        #: Each bucket's shard, which is None on the way, and its epoch.
        self.homes = {it: (it % first_shards, 0) for it in range(BUCKETS)}
        #: Each bucket's shard in each epoch.
        self.stays = {bucket: [shard] for bucket, (shard, _) in self.homes.items()}
        self.orders, self.receipts = {}, {}
        self.given, self.taken = Counter(), Counter()
        self.residents = defaultdict(list, {0: [0]})
        for shard, feed in self.feeds.items():
            places, heights = self.places[shard], [it.height for it in feed]
            is_ordered = places == sorted(set(places)) and heights == sorted(heights)
            require(is_ordered, "order", "a feed is out of order", shard)
        self.replay()

    def replay(self):
        """Takes the feeds in any order in which nothing arrives before it has left."""
        queues, moved = [deque(it) for it in self.feeds.values()], True
        while moved:
            moved = False
            for queue in queues:
                while queue and self.has_left(queue[0].record):
                    fact, moved = queue.popleft(), True
                    getattr(self, fact.record["kind"])(fact, fact.record)
        for queue in filter(None, queues):
            self.require(False, "once", "something arrived that was never sent", queue[0].record)
        for it in self.receipts.values():
            self.require(it.arrived, "arrives", "a receipt never arrived", it.sent.record)

    def has_left(self, record):
        arrives = record["kind"] in ("received", "adopted")
        return not arrives or ticket(record["ticket"]) in self.receipts

    def at(self, account, height):
        """The account at an anchored height, if it existed."""
        history = self.histories.get(account, [])
        count = bisect_right(history, height, key=lambda it: it.fact.height)
        return history[count - 1] if count else None

    def in_flight(self, height):
        return [
            it for it in self.receipts.values()
            if it.sent.height <= height < (it.arrived.height if it.arrived else inf)
        ]  # fmt: skip

    def lives_here(self, account, record):
        return self.homes[account % BUCKETS][0] == record["shard"]

    def is_next(self, sequence, due):
        return sequence == due

    def takes(self, account, _record):
        return account in self.histories

    def counts(self, _account):
        """Whether its balance is part of its bucket's total."""
        return True

    def change(self, fact, account, amount=0, nonces=0):
        record, history = fact.record, self.histories.get(account)
        is_here = history and self.lives_here(account, record)
        if self.require(is_here, "balance", f"account {account} was changed where it is not", record):
            last = history.pop() if history[-1].fact is fact else history[-1]
            cursor = self.homes[account % BUCKETS][1], *place(record["place"])[1:]
            history.append(Step(fact, cursor, last.balance + amount, last.nonce + nonces))
            self.require(history[-1].balance >= 0, "balance", "an account is overdrawn", record)

    def take_nonce(self, fact, amount=0):
        order = order_of(fact.record)
        payer, nonce = order["payer"], order["nonce"]
        is_next = payer in self.histories and self.histories[payer][-1].nonce == nonce
        self.require(is_next, "nonce", "an order did not have the next nonce", fact.record)
        self.orders[payer, nonce] = fact
        self.change(fact, payer, -amount, 1)

    def send(self, fact, fields, amount, is_return=False):
        source, destination, sequence = name = ticket(fields)
        is_next = source == fact.record["shard"] and self.is_next(sequence, self.given[source, destination])
        self.require(is_next, "once", "a receipt is not the next in its channel", fact.record)
        self.given[source, destination] = sequence + 1
        self.receipts[name] = Receipt(fact, amount, is_return)

    def arrive(self, fact, *same):
        record = fact.record
        source, destination, sequence = name = ticket(record["ticket"])
        receipt = self.receipts[name]
        is_next = destination == record["shard"] and self.is_next(sequence, self.taken[source, destination])
        self.require(is_next, "once", "a receipt was repeated or skipped", record)
        is_same = all(record[it] == receipt.sent.record.get(it) for it in same)
        self.require(is_same, "unchanged", "a receipt changed on its way", record)
        is_later = receipt.sent.height < fact.height
        self.require(is_later, "final first", "credited before final", record)
        self.taken[source, destination] = sequence + 1
        receipt.arrived = fact
        return receipt

    # One method for each kind of record.

    def opened(self, fact, record):
        account = record["account"]
        if self.require(account not in self.histories, "balance", "opened twice", record):
            self.histories[account] = [Step(fact, (), 0, 0)]
            self.residents[account % BUCKETS].append(account)
            self.change(fact, account)

    def cancelled(self, fact, _):
        self.take_nonce(fact)

    def declined(self, fact, record):
        self.take_nonce(fact)
        order = record["transfer"]
        is_local = self.lives_here(order["payee"], record)
        is_right = {
            "insufficient_funds": self.histories[order["payer"]][-1].balance < int(order["amount"]),
            "no_such_payee": is_local and order["payee"] not in self.histories,
            "destination_busy": not is_local,
        }[record["reason"]]
        self.require(is_right, "decline", "declined for a false reason", record)

    def paid(self, fact, record):
        amount = int(record["transfer"]["amount"])
        self.take_nonce(fact, amount)
        self.change(fact, record["transfer"]["payee"], amount)

    def sent(self, fact, record):
        amount = int(record["transfer"]["amount"])
        self.take_nonce(fact, amount)
        self.send(fact, record["ticket"], amount)

    def received(self, fact, record):
        receipt, order, delivery = (
            self.arrive(fact, "transfer"),
            record["transfer"],
            record["delivery"],
        )
        owed = order["payer" if receipt.is_return else "payee"]
        if not self.lives_here(owed, record):
            due = "forwarded"
        elif self.takes(owed, record):
            due = "credited"
        else:
            due = "refunded" if self.lives_here(order["payer"], record) else "returned"
        is_right = (delivery, record["is_return"]) == (due, receipt.is_return)
        self.require(is_right, "delivery", f"a receipt should have been {due}", record)
        if record.get("onward"):
            self.send(
                fact, record["onward"], receipt.amount, receipt.is_return or due == "returned"
            )
        else:
            self.change(fact, owed if due == "credited" else order["payer"], int(order["amount"]))
            if origin := self.orders.get((order["payer"], order["nonce"])):
                origin.delivery = fact

    def handed_over(self, fact, record):
        bucket = record["bucket"]
        total = sum(self.histories[it][-1].balance for it in self.residents[bucket] if self.counts(it))
        is_right = self.homes[bucket] == (record["shard"], record["epoch"] - 1)
        is_right = is_right and total == int(record["total"])
        self.require(is_right, "hand-over", "a false hand-over", record)
        self.homes[bucket] = None, record["epoch"]
        self.send(fact, record["ticket"], total)

    def adopted(self, fact, record):
        self.arrive(fact, "bucket", "epoch", "root", "total")
        self.homes[record["bucket"]] = record["shard"], record["epoch"]
        self.stays[record["bucket"]].append(record["shard"])
