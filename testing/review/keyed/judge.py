"""Holds every answer about a key against the other answers and the books."""

from collections import Counter
from datetime import datetime
from math import inf

from ..api import payments
from ..books import Fact, order_of
from . import reads
from .attempts import Attempt, Leg, by_key, legs_of
from .case import Case
from .cast import ACCOUNTS, STRANGERS
from .tellers import Json, is_transient

#: The outcomes that a single write gets as a problem, each with its reason.
CONFLICTS = {"cancelled": "key_cancelled", "partly_returned": "partly_returned"}


def judge(entries: list[Json]) -> Case:
    case = Case(entries)
    for it in case.calls["expect"]:
        case.need(it["rule"], it["holds"], it["what"], it["got"], it["ended"])
    if not case.calls["closed"]:
        return case
    case.open_books()
    attempts = by_key(entries)
    payers = Counter(key for _, key in attempts)
    keys = [KeyJudge(case, payer, it, payers[key] > 1) for (payer, key), it in attempts.items()]
    for key in keys:
        key.check_answers()
    check_orders(case)
    for it in case.calls["batch"]:
        if it["code"] == 200:
            sent, got = ([x["key"] for x in it[part]["transfers"]] for part in ("body", "reply"))
            case.need("D101", sent == got, "a batch's results are not its own", it, it["ended"])
    for reference, facts in case.debits.items():
        if facts and facts[0].record["transfer"]["payer"] in ACCOUNTS:
            what = "a debit that nobody asked for, or that was always refused"
            case.need("D97", reference in case.sent, what, facts[0].record)
    case.spread_knowledge()
    for key in keys:
        key.check_decline()
    reads.check(case)
    return case


def check_orders(case: Case) -> None:
    """An order by nonce is never given the record of a keyed payment as its own."""
    for entry in case.calls["pay"]:
        order = entry["orders"][0]
        case.sent.setdefault(order["reference"], entry["began"])
        fact = case.books.orders.get((order["payer"], order["nonce"]))
        for it in payments(entry):
            if it["state"] not in ("unknown", "refused"):
                holds = fact and (order_of(fact.record) != order) == (it["state"] == "conflict")
                case.need("D3 D104", holds, "an order got another's outcome", entry, entry["ended"])


def leg_of(fact: Fact) -> Leg:
    transfer = fact.record["transfer"]
    return transfer["payee"], int(transfer["amount"]), transfer["reference"]


def end_of(debit: Fact) -> tuple[Fact | None, str]:
    """The fact with which a debit's money came to rest, and the leg's status from then on."""
    return debit if debit.record["kind"] == "paid" else debit.delivery, debit.state


def status_of(legs: list[str]) -> str:
    if "in_flight" in legs:
        return "in_flight"
    return legs[0] if len(set(legs)) == 1 else "partly_returned"


def lasting_part(outcome: Json) -> tuple[object, ...]:
    status = outcome["status"] if outcome["status"] in ("cancelled", "declined") else "debited"
    return outcome["id"], outcome["from"], status, outcome.get("reason"), outcome.get("leg")


def deadline_of(content: Json) -> float:
    return datetime.fromisoformat(content["deadline"]).timestamp() if "deadline" in content else inf


class KeyJudge:
    def __init__(self, case: Case, payer: int, attempts: list[Attempt], is_shared: bool) -> None:
        self.case, self.payer = case, payer
        #: Whether another payer has used the same key.
        self.is_shared = is_shared
        self.attempts = sorted(attempts, key=lambda it: it.entry["ended"])
        #: The attempts that were shown an outcome, each with that outcome.
        self.shown = [(it, outcome) for it in self.attempts if (outcome := it.outcome)]
        references = set()
        for it in attempts:
            for *_, reference in legs_of(it.content) if it.content else []:
                references.add(reference)
                if it.may_have_acted:
                    case.sent[reference] = min(case.sent.get(reference, inf), it.entry["began"])
        self.debits = [fact for it in references for fact in case.debits[it]]
        self.debits.sort(key=lambda it: it.record["transfer"]["nonce"])
        #: The transfers that were told that the key's outcome is theirs.
        self.owners = [it for it, got in self.shown if it.content and got["status"] != "cancelled"]
        self.content = self.owners[0].content if self.owners else None

    def need(self, ids: str, holds: object, what: str, attempt: Attempt) -> bool:
        got = holds or (attempt, "first shown", self.shown[:1], [it.record for it in self.debits])
        return self.case.need(
            ids + " D103" * self.is_shared, holds, what, got, attempt.entry["ended"]
        )

    def check_answers(self) -> None:
        self.need("B34", self.shown or self.was_turned_away(), "no outcome", self.attempts[-1])
        if self.debits:
            self.check_debits()
        firsts = [it for it, outcome in self.shown if it.is_write and not outcome["replayed"]]
        for it in firsts:
            self.need("D98", it is firsts[0], "two calls were told that they used the key", it)
        for it in self.owners:
            self.need("B28", it.content == self.content, "other content got the outcome", it)
        for it, outcome in self.shown:
            self.check_outcome(it, outcome)
        for it in self.attempts:
            if it.code and "id" not in it.reply and it.problem not in CONFLICTS.values():
                self.check_problem(it)

    def was_turned_away(self) -> bool:
        return any(it.problem == "no_such_payee" for it in self.attempts)

    def check_debits(self) -> None:
        last, paid = self.attempts[-1], list(map(leg_of, self.debits))
        asked = [it.content for it in self.attempts if it.content and it.may_have_acted]
        is_once = any(not Counter(paid) - Counter(legs_of(it)) for it in asked)
        self.need("B27", is_once, "a key paid more than one call asked for", last)
        asked = [it for it in ([self.content] if self.content else asked) if legs_of(it) == paid]
        blocks = {(it.record["shard"], it.block) for it in self.debits}
        payers = {it.record["transfer"]["payer"] for it in self.debits}
        is_whole = asked and len(blocks) == 1 and payers == {self.payer}
        self.need("B32", is_whole, "the debits are not one request's, in one block", last)
        if (deadline := max(map(deadline_of, asked), default=inf)) < inf:
            is_in_time = self.debits[0].record["time_us"] <= round(deadline * 1e6)
            self.need("B31", is_in_time, "paid after its deadline", last)

    def check_outcome(self, attempt: Attempt, outcome: Json) -> None:
        is_same = lasting_part(outcome) == lasting_part(self.shown[0][1])
        self.need("B26", is_same, "a key has two outcomes", attempt)
        if outcome["status"] == "cancelled":
            self.need("B30", not self.debits, "a cancelled key paid", attempt)
            cancels = [it for it in self.attempts if it.may_have_acted and not it.content]
            is_asked = any(it.entry["began"] < attempt.entry["ended"] for it in cancels)
            self.need("B30 D97", is_asked, "cancelled, and nobody had asked", attempt)
        elif outcome["status"] == "declined":
            ids = "B31 D95" if outcome["reason"] == "expired" else "B32 D95"
            self.need(ids, not self.debits, "a declined key paid", attempt)
        elif self.need("B5 D95", self.debits, "an acknowledged payment is in no feed", attempt):
            self.check_progress(attempt, outcome)
        if self.content and "legs" in outcome:
            is_whole = legs_of(outcome) == legs_of(self.content)
            is_whole &= outcome.get("metadata") == self.content.get("metadata")
            self.need("B33", is_whole, "the legs or the metadata changed", attempt)
        is_last_word = outcome is attempt.reply or attempt.problem in CONFLICTS.values()
        if attempt.is_write and is_last_word:
            stage = attempt.entry["body"].get("wait_for", "settled")
            is_early = stage in ("final", "settled") and not outcome["is_final"]
            is_early |= stage in ("credited", "settled") and outcome["status"] == "in_flight"
            self.need("D96", not is_early, "answered before what it waited for", attempt)
        if attempt.content and is_last_word:
            self.check_code(attempt, outcome["status"])

    def check_code(self, attempt: Attempt, status: str) -> None:
        due = 409 if status in CONFLICTS else 402 if status in ("declined", "returned") else 200
        if attempt.entry["call"] == "batch":
            holds = attempt.reply.get("http_status", 200) == due
        else:
            holds = (attempt.code, attempt.problem) == (due, CONFLICTS.get(status))
        self.need("D95", holds, "the wrong HTTP status", attempt)

    def check_progress(self, attempt: Attempt, outcome: Json) -> None:
        """Also notes what the answer made known, which later reads must show."""
        began, ended = attempt.entry["began"], attempt.entry["ended"]
        ends = list(map(end_of, self.debits))
        if "legs" in outcome:
            said = [it["status"] for it in outcome["legs"]]
        else:
            said = ["in_flight" if outcome["status"] == "in_flight" else it for _, it in ends]
        self.need("D95", outcome["status"] == status_of(said), "the wrong status", attempt)
        for debit, (end, status), claim in zip(self.debits, ends, said, strict=False):
            debit.known = min(debit.known, ended)
            self.need("D95", claim in (status, "in_flight"), "a leg's wrong status", attempt)
            if end and claim != "in_flight" and not attempt.entry.get("may_lose_credits"):
                end.known = min(end.known, ended)
        if outcome["is_final"]:
            self.case.finals.append((ended, self.debits[0].height))
        if not attempt.is_write and outcome["status"] == "in_flight":
            lasting = [it for it in self.shown if not it[0].entry.get("may_lose_credits")]
            earlier = [got["status"] for it, got in lasting if it.entry["ended"] < began]
            self.need("D99", set(earlier) <= {"in_flight"}, "in flight once more", attempt)

    def check_problem(self, attempt: Attempt) -> None:
        if attempt.problem == "key_reused":
            others = [it for it in self.attempts if it.content not in (None, attempt.content)]
            is_reused = attempt.content != self.content and any(it.may_have_acted for it in others)
            self.need("B26 B28", is_reused, "409 for the key's own content", attempt)
        elif attempt.problem == "not_found" and not attempt.is_write:
            is_stale = self.shown and self.shown[0][0].entry["ended"] < attempt.entry["began"]
            self.need("B29 D99", not is_stale, "a used key was not found", attempt)
        elif attempt.problem == "no_such_payee" and attempt.content:
            is_true = any(it[0] in STRANGERS for it in legs_of(attempt.content))
            self.need("D102", is_true, "every payee exists", attempt)
            is_stale = self.shown and self.shown[0][0].entry["ended"] < attempt.entry["began"]
            self.need("B26", not is_stale, "a used key was refused for its payee", attempt)
        else:
            what = f"a valid call got {attempt.code} {attempt.problem}"
            is_passing = is_transient(attempt.code) and "retry_after_ms" in attempt.reply
            self.need("D100", is_passing, what, attempt)

    def check_decline(self) -> None:
        if not self.content or self.shown[0][1]["status"] != "declined":
            return
        (attempt, outcome), legs = self.shown[0], legs_of(self.content)
        if outcome["reason"] == "expired":
            is_true = deadline_of(self.content) <= attempt.entry["wall"]
        elif outcome["reason"] == "no_such_payee":
            is_true = legs[outcome["leg"]][0] in STRANGERS
        else:
            began = min(it.entry["began"] for it in self.attempts)
            steps = self.case.steps_between(self.payer, began, attempt.entry["ended"])
            spent = sum(it[1] for it in legs[: outcome["leg"]])
            is_true = outcome["reason"] == "insufficient_funds" and any(
                0 <= it.balance - spent < legs[outcome["leg"]][1] for it in steps
            )
        self.need("D102", is_true, "declined for a false reason", attempt)
