"""Holds a record against the promises, by their numbers in testing/review/promises.md."""

from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf
from typing import Any

from ..api import UNDECIDED, payments, unrefused
from ..books import order_of, place
from .case import Case, digest
from .cast import CROWD, EVERYONE

Json = dict[str, Any]

#: What a valid call may be told while there are faults.
PASSING = {
    "unknown", "unreachable", "no_majority", "not_leader", "catching_up", "history_incomplete",
    "queue_full", "block_full", "proving_behind", "nonce_gap", "not_yet", "moving",
}  # fmt: skip
CLIENTS = {"pay": "D9", "identical pays": "D9", "stdin": "D10", "file": "D11", "python": "D13",
           "rust": "D14"}  # fmt: skip
#: Those that pay only in one story.
GUESTS = {"early pay": "D89 D9", "through a follower": "D60 D9", "saved transfer": "D57",
          "bill": "D13 B2"}  # fmt: skip
#: Refusals at a limit.
AT_A_LIMIT = {"queue_full", "block_full", "proving_behind", "disk_full"}
UNSETTLED = (*UNDECIDED, "conflict", "not_kept")


def signed(order):
    return (
        order["payer"],
        order["nonce"],
        order.get("payee"),
        order.get("amount"),
        order.get("reference"),
    )


def due_codes(told: list[Json], orders: list[Json], wait_for: str) -> set[int]:
    """The HTTP statuses that fit what a node has `told` of each order."""

    def code(payment: Json, order: Json) -> int:
        state = payment["state"]
        is_unpaid = state in ("declined", "returned")
        done = "credited" if "payee" in order else "cancelled"
        if not is_unpaid and state not in ("unknown", "in_flight", done):
            return 409
        is_early = state == "unknown" or (state == "in_flight" and wait_for == "credited")
        if is_early or (wait_for == "final" and not payment["is_final"]):
            return 504
        return 402 if is_unpaid else 200

    codes = set(map(code, told, orders))
    if len(codes) == 1:
        return codes
    # A batch that has both failed and run out of time may say either.
    return {504} if codes == {200, 504} else {409} | (codes & {504})


class Judge(Case):
    def run(self):
        for it in self.calls["expect"]:
            self.need(it["ids"], it["holds"], it["what"], it, it.get("got"))
        for it in self.calls["overtaken"]:
            self.was_due_for_pruning(it)
        if self.calls["closed"]:
            self.supply = self.calls["closed"][0]["supply"]
            self.open_books()
            self.learn()
            for check in (self.orders_were_sent, self.outages, self.refusals, self.beliefs,
                          self.salts, self.openings, self.lags, self.the_end):  # fmt: skip
                check()
            self.firsts = set()
            for it in self.answers:
                getattr(self, f"on_{it['call']}")(it, it["reply"])
        return self

    # Whole runs.

    def orders_were_sent(self):
        first = {}
        for entry in self.attempts:
            for it in map(signed, unrefused(entry, entry["orders"]) if "orders" in entry else ()):
                first[it] = min(first.get(it, inf), entry["began"])
        payers = {it[0] for it in first}
        #: When the order of each fact was first sent.
        self.sent = defaultdict(lambda: inf)
        for (payer, _), fact in self.orders.items():
            if payer in payers:
                self.sent[fact] = first.get(signed(order_of(fact.record)), inf)
                self.need("D1 B16", self.sent[fact] < fact.known,
                          "only refused or never sent, yet applied", {"ended": fact.known}, fact.record)  # fmt: skip

    def outages(self):
        """Nothing that is first sent while a majority is down may be acknowledged, or final."""
        for outage in self.calls["outage"]:
            began, ended, committee = outage["began"], outage["ended"], outage["committee"]
            for fact in self.orders.values():
                if began < self.sent[fact] < ended:
                    if committee == "main":
                        is_early = fact.height <= self.final_height(ended)
                        self.right(
                            "B4 B9", not is_early, "final with no main shard", outage, fact.record
                        )
                    elif fact.record["shard"] == committee:
                        is_early = fact.known < ended
                        self.right(
                            "B3 B14", not is_early, "acknowledged in an outage", outage, fact.record
                        )

    def is_pruning(self, entry):
        """The main shard's retention excuses only a read at one of its heights."""
        settings = self.calls["retention"]
        if entry["call"] == "balances":
            settings = settings + self.calls["main_retention"]
        return any(it["ended"] < entry["ended"] for it in settings)

    def was_due_for_pruning(self, entry):
        """Records that the scribe had yet to save are gone. Only a retention excuses that."""
        shard, retentions = entry["miss"]["shard"], self.calls["retention"]
        first = next(it for it in self.calls["unsaved"]
                     if it["shard"] == shard and (it["reply"] or {}).get("reason") == "pruned")  # fmt: skip
        kept = (entry["newest"] or 0) - place(entry["miss"]["reply"]["from"])[1] + 1
        is_due = self.is_pruning(first) and kept >= retentions[0]["blocks"]
        self.need("D17 B19", is_due, "blocks are gone that no retention had passed", entry)

    def refusals(self):
        for entry in self.attempts:
            if entry["outcome"] == "answered" or not entry["reply"]:
                continue
            reason = entry["reply"].get("reason")
            if reason == "no_such_record" and "nonce" in entry:
                self.on_payment(entry, {"state": "unused"})
            elif reason == "not_kept" and "nonce" in entry:
                self.is_old(entry, entry)
            elif reason == "pruned":
                self.right("D17 B19", self.is_pruning(entry), "pruned with no retention", entry)
            elif reason != entry.get("may_be", ...):
                self.right("D50", reason in PASSING, f"a valid call was refused as {reason}", entry)
            if reason in AT_A_LIMIT:
                says_when = {"retry_after_ms", "retry_after_us"} & set(entry["reply"])
                self.need("D67", says_when, "a refusal did not say when to try again", entry)

    def is_old(self, entry, order):
        """Blocks are at least 250 ms apart, so a kept outcome is kept for that long at the least."""
        fact = self.orders.get((order["payer"], order["nonce"]))
        retention = next(
            (it for it in self.calls["retention"] if it["ended"] < entry["ended"]), None
        )
        is_old = fact and retention and self.sent[fact] < entry["ended"] - 0.24 * retention["blocks"]
        self.right("D17 B19", is_old, "an outcome was given up too soon", entry)

    def beliefs(self):
        groups, clients = defaultdict(list), CLIENTS | GUESTS
        for it in self.calls["belief"]:
            groups[it["payer"], it["reference"]].append(it)
            # Exit 1 is an error that says nothing of the payment.
            if it["paid"] is None and it["steps"] != ["exit 1"]:
                what = f"{it['client']}: never learned the outcome, though nothing was pruned"
                self.need(f"{clients[it['client']]} D2", self.is_pruning(it), what, it)
        for key, group in groups.items():
            paid = sum(it.state == "credited" for it in self.by_reference[key])
            count, client = Counter(it["paid"] for it in group), group[0]["client"]
            steps = " ".join(step for it in group for step in it["steps"])
            ids = clients[client] + " D2" * any(it in steps.lower() for it in ("exit 6", "unknown"))
            longest = max((it["steps"] for it in group if not it["paid"]), key=len, default=[])
            last = (longest or max((it["steps"] for it in group), key=len) or ["at once"])[-1]
            got = (
                [it["said"] or it["steps"] for it in group],
                [it.record for it in self.by_reference[key]],
            )
            ids += " D12" * ("cancel" in last)
            what = f"{client}: told that it was not paid ({last}), but it was"
            self.need(f"{ids} D1 B16", paid <= count[True] + count[None], what, group[-1], got)
            what = f"{client}: told that it was paid ({last}), but it was not"
            self.need(
                ids + " B16" * ("quote" not in last), paid >= count[True], what, group[-1], got
            )

    def salts(self):
        winners = defaultdict(set)
        for entry in self.calls["salted"]:
            (order, salt), states = entry["orders"], [it["state"] for it in payments(entry)[:1]]
            if states and states[0] not in UNDECIDED:
                winners[order["nonce"]].add((salt["reference"], states[0] not in UNSETTLED))
        for nonce, batches in winners.items():
            is_right = sum(it[1] for it in batches) == 1
            self.need(
                "D8",
                is_right or len(batches) < 2,
                "not exactly one batch won",
                {},
                [nonce, batches],
            )

    def openings(self):
        for it in self.calls["opening"]:
            steps = self.steps.get(it["account"])
            is_right = steps and (steps[0].fact.record["owner"] == it["owner"]) == it["is_open"]
            self.right("D56 D65", is_right, "`kedge open` misreported who got an account", it)

    def lags(self):
        """By the records' own times, and only for payments that arrived while proofs were dear."""
        for lag in self.calls["lag"]:
            longest = [0, 0, 0]
            for fact in self.feeds.get(lag["shard"], []):
                if fact.delivery and 0 <= (ago := lag["wall_us"] - fact.delivery.record["time_us"]) < 45e6:
                    delay = (fact.delivery.record["time_us"] - fact.record["time_us"]) / 1e6
                    longest[2 - int(ago // 15e6)] = max(longest[2 - int(ago // 15e6)], delay)
            self.delays = [round(it, 1) for it in longest]
            is_level = 0 < longest[2] < min(1.25 * max(longest[:2]) + 2, 25)
            self.need(
                "B22", is_level, "credits got slower: the longest by thirds, in s", lag, longest
            )

    def the_end(self):
        for it in self.calls["audit"]:
            reply = it["reply"]
            flying, moving = self.in_flight(reply["height"]), self.moving(reply["height"])
            in_flight = int(reply["in_flight"])
            got = reply["ok"], in_flight, int(reply["balances"]) + in_flight
            self.right("B7 D19", got == (True, flying + moving, self.supply), "a false audit", it)
        for it in self.calls["export"]:
            due = {account: [it[-1].balance, it[-1].nonce] for account, it in self.steps.items()}
            got = {account: rest for account, *rest in it["rows"]}
            for account in due | got:
                self.right("B1 B19 D19", due.get(account) == got.get(account), "a false balance", it,
                           [account, due.get(account), got.get(account)])  # fmt: skip
            is_whole = sum(it[0] for it in got.values()) == self.supply
            self.right(
                "B1", is_whole and set(CROWD) <= set(got), "the supply changed", it, "export"
            )
        for it in self.calls["copy"]:
            due = [fact.record for fact in self.feeds.get(it["shard"], [])]
            start, end = (bisect_left(due, place(cursor)[1:], key=lambda it: place(it["place"])[1:])
                          for cursor in it["span"])  # fmt: skip
            is_same = digest(due[start:end]) == it["digest"]
            what = "final records were lost or changed"
            self.right("B19" if it["last"] else "B6 B19 D26", is_same, what, it)

    def moving(self, height):
        signs = {"handed_over": 1, "adopted": -1}
        if not hasattr(self, "moves"):
            self.moves = [it for it in self.facts.values() if it.record["kind"] in signs]
        return sum(signs[it.record["kind"]] * int(it.record["total"])
                   for it in self.moves if it.height <= height)  # fmt: skip

    # One method for each kind of answer.

    def on_ledger(self, entry, reply):
        self.right("B7", int(reply["supply"]) == self.supply, "another supply", entry)

    def on_pay(self, entry, _):
        orders = entry["orders"][: 1 if entry["call"] == "salted" else None]
        self.right(
            "D15", len(payments(entry)) == len(entry["orders"]), "not one answer an order", entry
        )
        if entry.get("wait_for"):
            due = due_codes(payments(entry)[: len(orders)], orders, entry["wait_for"])
            self.right("D96", entry["code"] in due, "the wrong HTTP status", entry)
        for order, payment in zip(orders, payments(entry)):
            fact, state = self.orders.get((order["payer"], order["nonce"])), payment["state"]
            if state == "refused":
                self.right("D50", False, "part of a valid batch was refused for good", entry)
            elif state == "not_kept":
                self.is_old(entry, order)
            elif state not in UNDECIDED:
                is_own = fact and signed(order_of(fact.record)) == signed(order)
                if is_own and state != "conflict" and not payment["replayed"]:
                    is_first = fact not in self.firsts and entry["began"] < fact.known
                    self.right("D4", is_first, "a replay was called the first", entry)
                    self.firsts.add(fact)
                # A cancel shows the winner, and a salt may lose to its like.
                if entry["call"] != "pay":
                    is_own = state != "conflict" and (is_own or entry["call"] == "cancel")
                ids = {"cancel": "D12", "salted": "D8"}.get(entry["call"], "D15")
                self.outcome(f"{ids} D2 D3", entry, payment, fact, is_own)

    on_cancel = on_salted = on_pay

    def outcome(self, ids, entry, payment, fact, is_own):
        is_kept = fact and self.fact(payment.get("record")) is fact
        if self.right("B5 D3", is_kept, "not what took the nonce", entry):
            due = (
                [fact.state] + ["in_flight"] * (fact.record["kind"] == "sent")
                if is_own
                else ["conflict"]
            )
            self.right(f"{ids} D5", payment["state"] in due, "a false state", entry)
            if fact.delivery and payment["state"] in ("credited", "returned"):
                self.right(
                    "B8",
                    self.fact(payment.get("delivery")) is fact.delivery,
                    "a false delivery",
                    entry,
                )

    def on_payment(self, entry, reply):
        fact, state = self.orders.get((entry["payer"], entry["nonce"])), reply["state"]
        if state == "not_kept":
            self.is_old(entry, entry)
        elif state != "unused":
            self.outcome("D3", entry, reply, fact, True)
        missed = {"unused": fact, "in_flight": fact and fact.delivery}.get(state)
        self.right("B11 D7", not missed or missed.known > entry["began"], "a stale payment", entry)

    def on_order(self, entry, reply):
        if record := reply.get("record"):
            fact = self.orders.get((entry["payer"], entry["nonce"]))
            self.right(
                "B5 D3", fact and self.fact(record) is fact, "not what took the nonce", entry
            )
        else:
            self.on_payment(entry, {"state": "unused"})

    def on_account(self, entry, _):
        steps, indexes = self.steps[entry["account"]], self.moments_of(entry)
        if "command" not in entry and (owner := steps[0].fact.record.get("owner")):
            self.right("D56", entry["reply"].get("owner") == owner, "another owner", entry)
        if self.right("B11 D7", indexes, "an account never stood so", entry):
            known = bisect_left(steps, entry["began"], key=lambda it: it.fact.known)
            self.right("B11 D7", indexes[-1] >= known - 1, "a stale account", entry)

    def on_balances(self, entry, reply):
        height, asked = reply["anchored_height"], entry["anchored_height"]
        got = [(int(it["balance"]), it["nonce"]) for it in reply["standings"]]
        is_right = asked in (None, height) and got == [self.at(it, height) for it in EVERYONE]
        self.right("B12", is_right, "not the ledger at that height", entry)
        is_whole = sum(it[0] for it in got) + self.in_flight(height) == self.supply
        self.right("B7", is_whole, "balances and receipts in flight are not the supply", entry)
        if asked is None:
            is_kept = height >= self.final_height(entry["began"])
            self.right("B4 B6 B9", is_kept, "a height was called final, and is not", entry)

    def on_statement(self, entry, reply):
        steps = self.steps[entry["account"]]
        start, end = (bisect_left(steps, place(it), key=lambda step: step.cursor)
                      for it in (entry["cursor"], reply["next"]))  # fmt: skip
        got = [(self.fact(it["record"]), int(it["balance"])) for it in reply["lines"]]
        due = [(it.fact, it.balance) for it in steps[start:end]]
        self.right("D16", got == due, "a false statement", entry)
        if not reply["more"] and end < len(steps):
            self.right(
                "B11 D7 D16", steps[end].fact.known > entry["began"], "a statement ends early", entry
            )

    def on_events(self, entry, reply):
        feed = self.feeds.get(entry["shard"], [])
        start, end = (bisect_left(feed, place(it), key=lambda fact: place(fact.record["place"]))
                      for it in (entry["cursor"], reply["next"]))  # fmt: skip
        self.right(
            "D16", list(map(self.fact, reply["records"])) == feed[start:end], "a false feed", entry
        )

    def on_evidence(self, entry, reply):
        fact = self.orders.get((entry["payer"], entry["nonce"]))
        self.right("D18", fact and self.fact(reply["record"]) is fact, "another's evidence", entry)
        if fact and "verified" in entry:
            said = entry["verified"] or {"claim": {}}
            is_right = (
                said.get("height") == fact.height and said["claim"]["nonce"] == entry["nonce"]
            )
            self.right("D18 B4", is_right, "`kedge verify` disagrees", entry)

    def on_balance_evidence(self, entry, reply):
        claim = reply["claim"]
        got = claim["account"], int(claim["balance"]), claim["nonce"]
        due = entry["account"], *self.at(entry["account"], reply["height"])
        self.right("D18 B12", got == due and reply["newest"], "evidence of a false balance", entry)
        is_new = reply["height"] >= self.final_height(entry["began"])
        self.right("B6", is_new, "evidence of an old height for the newest", entry)

    def on_arrival(self, entry, reply):
        fact = self.orders.get((entry["payer"], entry["nonce"]))
        shown = self.facts.get((reply["shard"], f"{reply['block']}.{reply['index']}"))
        is_right = fact and shown is (fact.delivery or fact)
        self.right("D18", is_right, "evidence of another arrival", entry)
