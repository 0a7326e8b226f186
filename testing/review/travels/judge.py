"""Holds every answer about an entry against its end, and each end against statements and events."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf

from ..keyed.case import Case
from ..keyed.tellers import Json, is_transient
from ..statuses.judge import outcome_of
from .callers import BANK, FUNDS
from .rules import amount_of, is_binding, visits

#: The refusals that these callers can earn without using their key.
REFUSALS = {"no_such_payee", "key_cancelled"}
REFUND_REFUSALS = {
    "exceeds_refundable",
    "not_credited",
    "not_refundable",
    "no_such_leg",
    "not_found",
}
KINDS = {"transfer.debited": "debit", "transfer.credited": "credit", "transfer.returned": "return"}
#: The lines that a leg leaves, by its status.
TRACES = {"credited": [["credit", "debit"]], "returned": [["debit", "return"]]}
NO_TRACE: list[list[str]] = [[], ["debit", "return"]]


@dataclass
class Request:
    about: Json
    #: The answers about its key, in the order in which they came.
    answers: list[Json] = field(default_factory=list)
    end: Json = field(default_factory=dict)
    ended: float = inf

    @property
    def steps(self) -> list[Json]:
        return list(self.about["steps"])

    def legs(self) -> dict[int, Json]:
        return {it.get("step", 0): it for it in self.end.get("legs", [])}

    def paid_any(self) -> bool:
        return any(map(self.paid, self.legs()))

    def paid(self, at: int) -> int:
        leg = self.legs().get(at, {})
        return int(leg["amount"]) if leg.get("status") == "credited" else 0


def gist(outcome: Json) -> list[object]:
    return [outcome.get(it) for it in ("id", "status", "reason", "step")]


def without_loans(lines: list[Json]) -> list[Json]:
    """The lines of payments, each with its `balance` even where the page had `funds`."""
    lent, payments = 0, []
    for line in lines:
        if sign := {"limit_raised": 1, "limit_lowered": -1}.get(line["kind"]):
            lent += sign * int(line["amount"])
        else:
            payments.append(
                line if "balance" in line else line | {"balance": str(int(line["funds"]) - lent)}
            )
    return payments


class Judge:
    def __init__(self, entries: list[Json]) -> None:
        self.case = case = Case(entries)
        self.requests = {it["key"]: Request(it) for it in case.calls["request"]}
        for it in entries:
            if "code" in it and it.get("key") in self.requests:
                self.requests[it["key"]].answers.append(it)
        self.terms = {it["account"]: it["terms"] for it in case.calls["account"]}
        #: The request and the step that have each reference, and its lines with their accounts.
        self.steps = {
            step["reference"]: (it, at)
            for it in self.requests.values()
            for at, step in enumerate(it.steps)
            if "reference" in step
        }
        self.lines: defaultdict[str | None, list[Json]] = defaultdict(list)
        self.statements: list[Json] = [
            it | {"lines": without_loans(it["lines"])} for it in case.calls["statement"]
        ]
        for statement in self.statements:
            for line in statement["lines"]:
                self.lines[line.get("reference")].append(line | {"account": statement["account"]})

    def need(self, ids: str, holds: object, what: str, request: Request, more: object) -> None:
        self.case.need(ids, holds, what, (more, request.about, request.end), request.about["ended"])

    def meets_rebuild(self, began: float, ended: float, until: str = "lost_by") -> bool:
        """Blocks can be lost until `lost_by`, and lost credits are made again until `ended`."""
        return any(it["began"] < ended and began < it[until] for it in self.case.calls["rebuilt"])

    def run(self) -> Case:
        for it in self.case.calls["expect"]:
            self.case.need(it["rule"], it["holds"], it["what"], it["got"], it["ended"])
        if not self.case.calls["events"]:
            return self.case
        for it in self.case.calls["last word"]:
            if it["code"] == 200:
                self.requests[it["key"]].end = it["reply"]
        for request in self.requests.values():
            self.check_answers(request)
            self.check_lines(request)
            self.check_amounts(request)
            self.check_bars(request)
        for statement in self.statements:
            self.check_statement(statement)
        total = sum(it["balance"] for it in self.statements)
        self.case.need("B1", total == FUNDS * len(self.terms), "money was made or lost", total)
        self.check_loners()
        self.check_sinks()
        self.check_refunds()
        self.check_events()
        return self.case

    def check_answers(self, request: Request) -> None:
        used, end, legs = inf, request.end, request.legs()
        self.need(
            "D138", end.get("status", "in_flight") != "in_flight", "it has no end", request, None
        )
        refusals = REFUSALS | (REFUND_REFUSALS if "refunds" in request.about else set())
        for it in request.answers:
            if not (outcome := outcome_of(it)):
                if it["call"] == "read key" and it["code"] == 404:
                    self.need("D99", it["began"] < used, "a used key was not found", request, it)
                elif not is_transient(it["code"]):
                    reason = it["reply"].get("reason")
                    is_due = reason in refusals and (
                        it["began"] < used or reason == "key_cancelled"
                    )
                    is_due &= reason != "key_cancelled" or end.get("status") == "cancelled"
                    self.need("D100 D111", is_due, "a valid call was refused", request, it)
                continue
            if not outcome["is_final"] and self.meets_rebuild(it["began"], it["ended"]):
                continue
            used = min(used, it["ended"])
            if outcome["status"] == "in_flight":
                is_stale = it["code"] == 200 and it["began"] > request.ended
                is_stale &= not self.meets_rebuild(it["began"], it["ended"], "ended")
                self.need("D132", not is_stale, "in flight once more", request, it)
                self.need("D111", outcome["id"] == end.get("id"), "two ids", request, it)
                shown = [leg.get("step", 0) for leg in outcome["legs"]]
                has_moved = request.paid_any() and shown != list(legs)[: len(shown)]
                self.need("D147", not has_moved, "a leg changed its position", request, it)
                stage = (it["body"] or {}).get("wait_for") if it["call"] == "deal" else None
                is_early = it["code"] == 200 and stage in ("credited", "settled")
                self.need("D138", not is_early, "200 before its stage", request, it)
            else:
                request.ended = min(request.ended, it["ended"])
                self.need("D111 D131", gist(outcome) == gist(end), "taken back", request, it)
                if it["call"] == "deal" and it["code"] != 504:
                    code = {"credited": 200, "done": 200, "declined": 402, "returned": 402}
                    self.need(
                        "D138",
                        it["code"] == code.get(outcome["status"], 409),
                        "a wrong code",
                        request,
                        it,
                    )
            for leg in outcome.get("legs", []):
                if leg.get("status") in TRACES and end.get("status") != "declined":
                    self.need(
                        "D131", leg == legs.get(leg.get("step", 0)), "a leg changed", request, it
                    )
                elif leg.get("status") == "credited":
                    self.need("D131", False, "a declined entry's leg was credited", request, it)

    def check_lines(self, request: Request) -> None:
        steps, legs, status = request.steps, request.legs(), request.end.get("status")
        is_whole = status not in ("returned", "partly_returned") or not is_binding(steps)
        self.need("D138", is_whole, "a leg of several payers came back", request, None)
        shown = {it["status"] for it in legs.values()}
        due = {
            "credited": {"credited"},
            "returned": {"returned"},
            "done": set(),
            "partly_returned": set(TRACES),
        }
        self.need(
            "D138",
            shown == due.get(str(status), shown - {"credited"}),
            "its legs belie its status",
            request,
            None,
        )
        for at, step in enumerate(steps):
            if "check" in step or step["from"] == BANK:
                continue
            lines, leg = self.lines[step["reference"]], legs.get(at, {})
            is_undone = status in ("declined", "cancelled")
            traces = NO_TRACE if is_undone else TRACES.get(leg.get("status", ""), [[]])
            holds = sorted(it["kind"] for it in lines) in traces
            holds &= all(
                it["account"] == step["to" if it["kind"] == "credit" else "from"] for it in lines
            )
            holds &= (
                len({it["amount"] for it in lines + ([] if is_undone else [leg] * bool(leg))}) < 2
            )
            self.need(
                "D138 B8", holds, "a leg's lines are not those of its outcome", request, lines
            )
            ids = {it["leg_id"] for it in [*lines, leg] if "leg_id" in it}
            self.need("D141", len(ids) < 2, "a leg has two ids", request, lines)
            if visits(steps)[at] and not self.terms[step["from"]].get("remote_debits"):
                self.need("D139", not lines, "debited without opting in", request, lines)

    def check_amounts(self, request: Request) -> None:
        """A debit's line shows what its payer had, but may count the entry's own earlier legs."""
        if request.end.get("status") in ("declined", "cancelled", None) or "due" in request.about:
            return
        steps, legs = request.steps, request.legs()
        results = [int(legs.get(at, {}).get("amount", 0)) for at in range(len(steps))]
        for at, step in ((at, it) for at, it in enumerate(steps) if "from" in it):
            debits = [it for it in self.lines[step["reference"]] if it["kind"] == "debit"]
            could_have = {int(it["balance"]) + results[at] for it in debits} or {0}
            for earlier in (it for it in range(at) if steps[it].get("to") == step["from"]):
                could_have |= {it - results[earlier] for it in could_have}
            holds = results[at] in {amount_of(step, it, results) for it in could_have}
            self.need("D136", holds, "a wrong amount", request, (at, debits))

    def check_bars(self, request: Request) -> None:
        """An entry that began and ended while an account was barred got nothing past the bar."""
        steps = request.steps
        for bar in self.case.calls["barred"]:
            if bar["began"] < request.about["ended"] and request.ended < bar["ended"]:
                for at, step in enumerate(steps):
                    pays, is_paid = (
                        step.get("from") == bar["account"],
                        step.get("to") == bar["account"],
                    )
                    ids, is_barred = {
                        "remote_debits": ("D139", pays and visits(steps)[at]),
                        "frozen": ("D138", pays and "force" not in step),
                        "closed": ("D138", is_paid),
                        "max": ("D140", is_paid and not is_binding(steps)),
                    }[bar["by"]]
                    if is_barred:
                        self.need(ids, not request.paid(at), "paid past a bar", request, bar)

    def check_statement(self, statement: Json) -> None:
        balance, terms = 0, self.terms[statement["account"]]
        for line in statement["lines"]:
            balance += int(line["amount"]) * (-1 if line["kind"] == "debit" else 1)
            self.case.need(
                "D141",
                line.get("balance") == str(balance),
                "a wrong running balance",
                (line, balance),
            )
            request, at = self.steps.get(line.get("reference"), (None, 0))
            self.case.need("D141", request, "a line that nobody asked for", line)
            if request and line["kind"] == "debit" and "force" not in request.steps[at]:
                self.need(
                    "D140", balance >= int(terms.get("min", 0)), "below its `min`", request, line
                )
            if (
                request
                and "max" in terms
                and line["kind"] == "credit"
                and not is_binding(request.steps)
            ):
                self.need("D140", balance <= int(terms["max"]), "above its `max`", request, line)
        got = (statement["account"], statement["balance"], balance)
        self.case.need("B1 D141", statement["balance"] == balance, "the lines do not add up", got)

    def check_loners(self) -> None:
        """A rebuilt shard makes lost credits again in its own time, so no outcome is due meanwhile."""
        histories = defaultdict(list)
        for it in self.requests.values():
            if due := it.about.get("due"):
                histories[min(due["before"])].append(it)
                if self.meets_rebuild(due["began"], it.ended, "ended"):
                    continue
                got: list[object] = [
                    [at, x["from"], x["to"], it.paid(at)] for at, x in it.legs().items()
                ]
                if it.end.get("status") == "declined":
                    got = [it.end["reason"], it.end["step"]]
                # An entry may run out of time or of room while a shard is stopped.
                is_excused = got[:1] in (["expired"], ["destination_busy"])
                self.need(
                    "D136 D138", is_excused or got == due["outcome"], "a wrong outcome", it, got
                )
        for first, second in (it for history in histories.values() for it in pairwise(history)):
            due, following = first.about["due"], second.about["due"]
            if not self.meets_rebuild(due["began"], second.about["ended"], "ended"):
                after = due["before" if first.end.get("status") == "declined" else "balances"]
                self.need(
                    "D99 D138",
                    following["before"] == after,
                    "not at rest once settled",
                    first,
                    following,
                )

    def check_sinks(self) -> None:
        """A payee has every leg that any answer has called credited, and none that is never paid."""
        gains = defaultdict(list)
        for it in self.requests.values():
            for at, step in enumerate(it.steps):
                if it.paid(at):
                    gains[step["to"]].append((it.about["ended"], it.ended, it.paid(at)))
        for read in self.case.calls["sink"]:
            if read["code"] == 200 and not self.meets_rebuild(
                read["began"], read["ended"], "ended"
            ):
                own = gains[read["account"]]
                least = sum(amount for _, ended, amount in own if ended < read["began"])
                most = sum(amount for began, _, amount in own if began < read["ended"])
                holds = least <= int(read["reply"]["balance"]) <= most
                self.case.need(
                    "D131",
                    holds,
                    "a payee lacks a credited leg",
                    (read, least, most),
                    read["ended"],
                )

    def check_refunds(self) -> None:
        """A leg that was shown before a rebuild lost it has an id that names nothing."""
        refunded: Counter[str] = Counter()
        for it in self.requests.values():
            if leg := it.about.get("refunds"):
                refunded[leg["reference"]] += it.paid(0)
                request, at = self.steps[leg["reference"]]
                holds = refunded[leg["reference"]] <= request.paid(at)
                self.need("D125", holds, "refunds exceed what a leg paid", it, request.end)

    def check_events(self) -> None:
        fields = ("account", "kind", "reference", "amount", "leg_id")
        told, debited = Counter[tuple[object, ...]](), set()
        for event in self.case.calls["events"][0]["events"]:
            if kind := KINDS.get(event["type"]):
                data = event["data"] | {"kind": kind}
                told[tuple(map(data.get, fields))] += 1
                request, _ = self.steps[data["reference"]]
                change = int(data["amount"]) * (-1 if kind == "debit" else 1)
                holds = data["change"] == str(change) and data["transfer"] == request.end.get("id")
                self.need("D141", holds, "an event has a wrong change or id", request, event)
                if kind == "debit":
                    debited.add(data["reference"])
                elif data["from"] != BANK:
                    self.need(
                        "D141", data["reference"] in debited, "no debit came first", request, event
                    )
        due = Counter(tuple(map(it.get, fields)) for lines in self.lines.values() for it in lines)
        got = [list(told - due)[:5], list(due - told)[:5]]
        self.case.need("D141", told == due, "events and statements differ", got)


def judge(entries: list[Json]) -> Case:
    return Judge(entries).run()
