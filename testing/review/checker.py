"""Judges a record: the books must keep the rules, and every answer must agree with the books.

"Known" always means by the recorder's clock. What one client had been told before another's call
began, that call must show.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf

from .api import UNDECIDED, encode, payments, unrefused
from .books import RULES, Books, order_of, place
from .pruning import REASONS, Pruning

#: What an honest call may be told while there are faults. Any other refusal is a wrong answer.
EXCUSES = {
    "unknown", "unreachable", "no_majority", "not_leader", "catching_up", "history_incomplete",
    "queue_full", "block_full", "proving_behind", "disk_full", "nonce_gap", "not_yet", "moving",
}  # fmt: skip
#: How much evidence `kedge verify` is also run on.
MAX_VERIFIED = 300
#: The fields of a record that are not in its claim.
UNPROVED = ("shard", "place", "time_us", "anchored_height")
#: The states that do not say that the order took its nonce.
UNSETTLED = {"conflict", "not_kept", *UNDECIDED}


def unsalted(entry):
    return entry["orders"][:1] if entry["call"] == "salted" else entry["orders"]


def records_in(reply):
    for it in [reply, *reply.get("payments", []), *reply.get("lines", [])]:
        yield from filter(None, [it.get("record"), it.get("delivery")])
    yield from [reply] if "place" in reply else reply.get("records", [])


class Checker:
    def __init__(self, entries, verify):
        self.verify, self.violations, self.counts = verify, [], Counter()
        self.entries, self.calls = entries, defaultdict(list)
        self.answers = [it for it in entries if it.get("outcome") == "answered"]
        for it in entries:
            self.calls[it["call"]].append(it)

    def require(self, holds, rule, what, *about):
        self.counts[rule] += 1
        if not holds:
            self.violations.append((rule, what, *about))
        return holds

    def run(self):
        for it in self.calls["expect"]:
            self.require(it["holds"], it["rule"], it["what"], it["got"])
        if not self.require(self.calls["closed"], "heals", "the books were never closed"):
            return self
        self.open_books()
        self.learn_records()
        self.learn_accounts()
        self.learn_what_came_before()
        self.check_orders()
        self.pruning = Pruning(self)
        self.check_refusals()
        self.check_replays()
        self.check_salts()
        self.check_outages()
        self.check_revocations()
        notes = ("audit", "restored", "claim", "commands")
        for it in self.answers + [it for call in notes for it in self.calls[call]]:
            getattr(self, "on_" + it["call"].replace(" ", "_"))(it, it["reply"])
        return self

    def open_books(self):
        copies, supply = self.calls["copy"], self.calls["closed"][0]["supply"]
        feeds = {it["shard"]: it["records"] for it in copies if "records" in it}
        descriptions = [it["reply"] for it in self.answers if it["call"] == "ledger"]

        def require(holds, rule, *about):
            return self.require(holds, RULES[rule][0], *about)

        self.books = Books(feeds, supply, min(it["shards"] for it in descriptions), require)
        self.supply = supply
        facts = [it for feed in self.books.feeds.values() for it in feed]
        self.facts = {(it.record["shard"], it.record["place"]): it for it in facts}
        for shard in feeds:
            digests = {it["digest"] for it in copies if it["shard"] == shard}
            self.require(len(digests) == 1, "P11", "members tell different feeds", shard)
        left = self.books.histories[0][-1].balance
        self.require(left == supply, "P4", "not all the supply came back to the treasury", left)

    def fact(self, record):
        return self.facts.get((record["shard"], record["place"]))

    def learn_records(self):
        """Holds every record that anybody was shown against the books, and notes when."""
        finals = []
        for entry in self.answers:
            for record in records_in(entry["reply"]):
                fact, height = self.fact(record), record.get("anchored_height")
                unsaid = {"anchored_height": None} | ({} if record["time_us"] else {"time_us": 0})
                is_kept = fact and fact.record | unsaid == record | unsaid
                if self.require(is_kept, "P3", "a record was taken back", entry["node"], record):
                    fact.known = min(fact.known, entry["ended"])
                    self.require(height in (None, fact.height), "P2", "a false height", record)
                    finals.append((entry["ended"], height or 0))
            for payment in filter(lambda it: it.get("is_final"), payments(entry)):
                if fact := self.fact(payment["record"]):
                    finals.append((entry["ended"], fact.height))
        finals.sort()
        self.final_times = [it[0] for it in finals]
        self.final_heights = [0, *accumulate((it[1] for it in finals), max)]

    def learn_accounts(self):
        """An account that was shown makes known the earliest fact that left it so."""
        self.moments = defaultdict(lambda: defaultdict(list))
        for account, history in self.books.histories.items():
            for index, step in enumerate(history):
                self.moments[account][step.balance, step.nonce].append(index)
        for entry in self.answers:
            if entry["call"] == "account" and (indexes := self.matches(entry)):
                fact = self.books.histories[entry["account"]][indexes[0]].fact
                fact.known = min(fact.known, entry["ended"])

    def learn_what_came_before(self):
        histories = [[it.fact for it in history] for history in self.books.histories.values()]
        for facts in [*self.books.feeds.values(), *histories]:
            for later, earlier in zip(facts[:0:-1], facts[-2::-1]):
                earlier.known = min(earlier.known, later.known)

    def final_height(self, when):
        """The highest that anybody had been told of."""
        return self.final_heights[bisect_left(self.final_times, when)]

    def matches(self, entry):
        reply = entry["reply"]
        return self.moments[entry["account"]].get((int(reply["balance"]), reply["nonce"]), [])

    def check_orders(self):
        """All that took effect was signed, and was sent by a call that was not refused."""
        self.first_sent = {}
        for entry in self.writes():
            for it in map(encode, unrefused(entry, unsalted(entry))):
                self.first_sent[it] = min(self.first_sent.get(it, inf), entry["began"])
        others = {0, *(it["payer"] for it in self.calls["claim"] + self.calls["commands"])}
        self.by_reference = defaultdict(list)
        for (payer, _), fact in self.books.orders.items():
            if payer in others:
                self.by_reference[payer, order_of(fact.record).get("reference")].append(fact)
            else:
                is_due = self.sent_at(fact) < fact.known
                self.require(is_due, "refusal", "refused or never sent, yet applied", fact.record)

    def writes(self):
        return self.calls["pay"] + self.calls["cancel"] + self.calls["salted"]

    def check_replays(self):
        """One answer at most says that it made an order take its nonce, and not after the fact."""
        firsts = set()
        for entry in self.writes():
            for order, payment in zip(unsalted(entry), payments(entry)):
                fact = self.books.orders.get((order["payer"], order["nonce"]))
                if payment["state"] in UNSETTLED:
                    self.require(not payment.get("replayed"), "replay", "of nothing", entry)
                elif fact and order_of(fact.record) == order and not payment["replayed"]:
                    is_first = fact not in firsts and entry["began"] < fact.known
                    self.require(is_first, "replay", "a replay was called the first", entry)
                    firsts.add(fact)

    def check_salts(self):
        """Of the batches that salt one transfer, exactly one is told that it is theirs."""
        told = defaultdict(lambda: defaultdict(set))
        for entry in self.calls["salted"]:
            order, salt = entry["orders"]
            states = {it["state"] for it in payments(entry)[:1]} - set(UNDECIDED)
            told[order["payer"], order["nonce"]][salt["reference"]] |= states
        for order, batches in told.items():
            winners = [it for it in batches.values() if it - UNSETTLED]
            losers = [it for it in batches.values() if "conflict" in it]
            is_right = len(winners) <= 1 and len(losers) < len(batches)
            is_right &= not any("conflict" in it for it in winners)
            self.require(is_right, "salt", "not exactly one batch paid", order, dict(batches))

    def sent_at(self, fact):
        return self.first_sent.get(encode(order_of(fact.record)), inf)

    def check_refusals(self):
        for entry in self.entries:
            if entry.get("outcome") in ("refused", "unknown") and entry["reply"]:
                reason = entry["reply"].get("reason")
                if reason == "no_such_record" and "nonce" in entry:
                    self.on_payment(entry, {"state": "unused"})
                elif reason in REASONS:
                    self.pruning.judge_refusal(entry)
                elif reason != "token_revoked" or "token_id" not in entry:
                    self.require(reason in EXCUSES, "refusal", "turned away for good", entry)

    def check_outages(self):
        """What is sent while a committee has no majority is not acknowledged, or not final."""
        for outage in self.calls["outage"]:
            began, ended = outage["began"], outage["ended"]
            anchored = self.final_heights[bisect_right(self.final_times, ended)]
            for fact in self.books.orders.values():
                if fact.known < ended and began < self.sent_at(fact) < ended:
                    is_fine = fact.record["shard"] != outage["committee"]
                    self.require(is_fine, "P1", "acknowledged with no majority", fact.record)
                    is_fine = outage["committee"] != "main" or fact.height > anchored
                    self.require(is_fine, "P2", "final with no main shard", fact.record)

    def check_revocations(self):
        for revoked in self.calls["revoked"]:
            for it in self.entries:
                if it.get("token_id") == revoked["id"] and it["began"] > revoked["ended"]:
                    is_fine = it["outcome"] != "answered" or it["node"] in revoked["unconfirmed"]
                    self.require(is_fine, "token", "a revoked token worked", it)

    # One method for each kind of answer.

    def on_ledger(self, entry, reply):
        self.require(int(reply["supply"]) == self.supply, "P4", "another supply", entry["node"])

    def on_pay(self, entry, _):
        told = payments(entry)
        self.require(len(told) == len(entry["orders"]), "P6", "not one answer an order", entry)
        for order, payment in zip(entry["orders"], told):
            if payment["state"] == "not_kept":
                self.pruning.judge_outcome(entry, order)
            if payment["state"] in (*UNDECIDED, "not_kept"):
                continue
            fact = self.books.orders.get((order["payer"], order["nonce"]))
            won = fact and order_of(fact.record) == order
            is_cancel = entry["call"] == "cancel" and payment["state"] != "conflict"
            self.judge_payment(entry, payment, fact, won or is_cancel)
            if entry.get("affordable") and fact:
                is_poor = fact.record.get("reason") == "insufficient_funds"
                self.require(not is_poor, "spendable", "money could not be spent", fact.record)

    on_cancel = on_pay

    def on_salted(self, entry, reply):
        order, payment = entry["orders"][0], reply["payments"][0]
        if payment["state"] == "not_kept":
            self.pruning.judge_outcome(entry, order)
        elif payment["state"] not in UNDECIDED:
            fact = self.books.orders.get((order["payer"], order["nonce"]))
            self.judge_payment(entry, payment, fact, payment["state"] != "conflict")

    def judge_payment(self, entry, payment, fact, is_its_own):
        about = entry["call"], entry["node"], entry["ended"], payment
        is_kept = fact and payment.get("record") and self.fact(payment["record"]) is fact
        if not self.require(is_kept, "P3", "an outcome is not the nonce's", *about):
            return
        allowed = [fact.state, *(["in_flight"] if fact.record["kind"] == "sent" else [])]
        allowed = allowed if is_its_own else ["conflict"]
        self.require(payment["state"] in allowed, "P6", f"the state is not in {allowed}", *about)
        if fact.record["kind"] == "sent" and payment["state"] in ("credited", "returned"):
            is_there = payment.get("delivery") and self.fact(payment["delivery"]) is fact.delivery
            self.require(is_there, "P5", "a false delivery", *about)

    def on_payment(self, entry, reply):
        fact = self.books.orders.get((entry["payer"], entry["nonce"]))
        if reply["state"] == "not_kept":
            self.pruning.judge_outcome(entry, entry)
        elif reply["state"] != "unused":
            self.judge_payment(entry, reply, fact, True)
        missed = {"unused": fact, "in_flight": fact and fact.delivery}.get(reply["state"])
        self.require(not missed or missed.known > entry["began"], "P7", "a stale payment", entry)

    def on_record(self, entry, reply):
        fact = self.books.orders.get((entry["payer"], entry["nonce"]))
        self.require(self.fact(reply) is fact, "P3", "not the nonce's record", entry)

    def on_account(self, entry, reply):
        history, indexes = self.books.histories.get(entry["account"], []), self.matches(entry)
        if self.require(indexes, "P7", "an account never stood so", entry):
            known = bisect_left(history, entry["began"], key=lambda it: it.fact.known)
            self.require(indexes[-1] >= known - 1, "P7", "a stale account", entry)
            owner = history[0].fact.record.get("owner", reply["owner"])
            self.require(reply["owner"] == owner, "owner", "an account changed hands", entry)

    def on_open(self, entry, reply):
        accounts = entry["accounts"]
        is_open = reply["results"] == ["open"] * len(accounts)
        is_kept = all(it in self.books.histories for it in accounts)
        self.require(is_open and is_kept, "P3", "an opening was lost", entry)

    def on_balances(self, entry, reply):
        height, asked = reply["anchored_height"], entry["anchored_height"]
        self.require(asked in (None, height), "P8", "another height was read", entry)
        if asked is None:
            known = self.final_height(entry["began"])
            self.require(height >= known, "P2", f"height {known} was final, and is not", entry)
        steps = [self.books.at(it, height) for it in entry["accounts"]]
        due = [(True, it.balance, it.nonce) if it else (False, 0, 0) for it in steps]
        got = [(it["exists"], int(it["balance"]), it["nonce"]) for it in reply["standings"]]
        self.require(got == due, "P8", f"the cut should be {due}", entry)

    def judge_page(self, entry, rule, items, span, shown):
        """`items` are (fact, balance). A page is those between its cursors, with none missed."""
        is_exact = items(span[0], span[1]) == shown
        self.require(is_exact, rule, "a page misses, repeats or alters something", entry)
        if entry["call"] != "events" and not entry["reply"]["more"]:
            is_whole = all(it.known > entry["began"] for it, _ in items(span[1], span[1] + 1))
            self.require(is_whole, "P7", "a page ends early", entry)

    def on_feed(self, entry, reply):
        feed, places = self.books.feeds[entry["shard"]], self.books.places[entry["shard"]]
        span = [bisect_left(places, place(it)) for it in (entry["cursor"], reply["next"])]
        shown = [(self.fact(it), None) for it in reply["records"]]
        self.judge_page(entry, "feed", lambda a, b: [(it, None) for it in feed[a:b]], span, shown)

    on_events = on_feed

    def on_statement(self, entry, reply):
        history = self.books.histories[entry["account"]]
        cursors = map(place, (entry["cursor"], reply["next"]))
        span = [bisect_left(history, it, key=lambda step: step.cursor) for it in cursors]
        shown = [(self.fact(it["record"]), int(it["balance"])) for it in reply["lines"]]

        def lines(start, end):
            return [(it.fact, it.balance) for it in history[start:end]]

        self.judge_page(entry, "statement", lines, span, shown)

    def on_evidence(self, entry, reply):
        fact = self.books.orders.get((entry["payer"], entry["nonce"]))
        if self.require(fact and self.fact(reply["record"]) is fact, "P2", "not its own", entry):
            why = f" ({fact.record['reason'].replace('_', ' ')})" if "reason" in fact.record else ""
            claim = order_of(fact.record) | {"what": fact.record["kind"] + why}
            self.judge_evidence(entry, claim, fact.height)
            said = {name: it for name, it in fact.record.items() if name not in UNPROVED}
            _, block, index = place(fact.record["place"])
            where = {"shard": fact.record["shard"], "block": block, "index": index}
            self.judge_bytes(entry, claim=said, height=fact.height, **where)

    def on_balance_evidence(self, entry, reply):
        step, shown = self.books.at(entry["account"], reply["anchored_height"]), reply["account"]
        is_right = step and (step.balance, step.nonce) == (int(shown["balance"]), shown["nonce"])
        if self.require(is_right, "P8", "evidence of a false balance", entry):
            claim = {"account": entry["account"], "balance": step.balance, "nonce": step.nonce}
            self.judge_evidence(entry, claim, reply["anchored_height"])
            said = {"account": entry["account"], **shown}
            self.judge_bytes(entry, claim=said, height=reply["anchored_height"], newest=True)

    def judge_bytes(self, entry, **due):
        found = self.verify.by_document(entry["reply"]["evidence"])
        self.require(found and found | due == found, "bytes", "false evidence", due, found)

    def judge_evidence(self, entry, claim, height):
        if self.counts["evidence"] < MAX_VERIFIED:
            found = self.verify.by_command(entry["reply"]["evidence"]) or {
                "claim": {},
                "height": None,
            }
            shared = (set(claim) - {"kind"}) if found["claim"] else ()
            is_same = all(str(claim[it]) == str(found["claim"].get(it)) for it in shared)
            self.require(is_same and found["height"] == height, "evidence", "false", claim, found)

    def on_audit(self, entry, reply):
        flying = sum(it.amount for it in self.books.in_flight(reply["height"]))
        due = True, self.supply - flying, flying
        is_right = (reply["ok"], int(reply["balances"]), int(reply["in_flight"])) == due
        self.require(is_right, "P4", f"the audit should give {due}", reply)

    def on_restored(self, entry, reply):
        """A restored ledger has each account as it was, and what was on its way to it."""
        steps = {it: self.books.at(it, entry["height"]) for it in self.books.histories}
        due = {account: [it.balance, it.nonce] for account, it in steps.items() if it}
        for it in self.books.in_flight(entry["height"]):
            if order := it.sent.record.get("transfer"):
                is_back = it.is_return or order["payee"] not in due
                due[order["payer" if is_back else "payee"]][0] += it.amount
        got = {account: rest for account, *rest in reply}
        wrong = {it: (due.get(it), got.get(it)) for it in due | got if due.get(it) != got.get(it)}
        self.require(not wrong, "restore", "accounts differ: (due, restored)", wrong)

    def on_commands(self, entry, codes):
        """Exit code 0 is a payment of its own, and 3 (not paid) and 4 (refused) are none."""
        found = [it.state for it in self.by_reference[entry["payer"], entry["reference"]]]
        most = sum(it not in (3, 4) for it in codes)
        is_right = codes.count(0) <= found.count("credited") <= most
        self.require(is_right, "commands", f"they ended with {codes}, for {found}", entry)

    def on_claim(self, entry, told):
        """What a shipped client said of a payment, which it made under a reference of its own."""
        found = [it.state for it in self.by_reference[entry["payer"], entry["reference"]]]
        paid = found.count("credited")
        allowed = {"credited": [1], "unknown": [0, 1], "pending": [0, 1]}.get(told, [0])
        if told == "not_kept" and self.calls["retention"]:
            allowed = [0, 1]
        is_right = paid in allowed and not (told == "refused" and found)
        self.require(is_right, "clients", f"it said {told}, and the books say {found}", entry)
