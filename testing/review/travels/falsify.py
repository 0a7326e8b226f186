"""Lies that are put into a record, one at a time. The judge must catch each by the right promise."""

from collections.abc import Callable, Iterator

from ..keyed.falsify import Copy
from ..keyed.tellers import Json
from ..statuses.judge import outcome_of
from .judge import Judge, Request
from .rules import visits


class Forgery(Copy):
    def request(self, status: str, is_fit: Callable[[Request], object] = bool) -> Request:
        """An entry that travelled, and ended so, far from any rebuild."""
        self.judged = judged = Judge(self.entries)
        judged.run()
        return next(
            it
            for it in judged.requests.values()
            if it.end["status"] == status and visits(it.steps)[-1] and is_fit(it)
            if not judged.meets_rebuild(it.about["ended"] - 1, it.ended + 1, "ended")
        )

    def line(self, kind: str) -> Json:
        lines: Iterator[Json] = (
            it for statement in self.calls("statement") for it in statement["lines"][1:]
        )
        return next(it for it in lines if it["kind"] == kind)


def a_decline_called_credited(forgery: Forgery) -> None:
    next(filter(None, map(outcome_of, forgery.request("declined").answers)))["status"] = "credited"


def in_flight_again(forgery: Forgery) -> None:
    forgery.request("credited").answers[-1]["reply"]["status"] = "in_flight"


def a_debit_kept(forgery: Forgery) -> None:
    forgery.line("return")["kind"] = "credit"


def a_leg_paid_twice(forgery: Forgery) -> None:
    statement = next(it for it in forgery.calls("statement") if len(it["lines"]) > 1)
    statement["lines"].append(statement["lines"][1])


def nobody_opted_in(forgery: Forgery) -> None:
    for it in forgery.calls("account"):
        it["terms"].pop("remote_debits", None)


def above_a_max(forgery: Forgery) -> None:
    for it in forgery.calls("account"):
        it["terms"]["max"] = "1"


def an_event_missing(forgery: Forgery) -> None:
    events = next(forgery.calls("events"))["events"]
    events.remove(next(it for it in events if it["type"] == "transfer.returned"))


def a_wrong_amount(forgery: Forgery) -> None:
    forgery.request("credited", lambda it: "due" in it.about).about["due"]["outcome"][0][3] += 1


def a_payee_unpaid(forgery: Forgery) -> None:
    for it in forgery.calls("sink"):
        if it["code"] == 200:
            it["reply"]["balance"] = str(int(it["reply"]["balance"]) - 1)


LIES: dict[Callable[[Forgery], None], str] = {
    a_decline_called_credited: "D131",
    in_flight_again: "D132",
    a_debit_kept: "D138",
    a_leg_paid_twice: "B8",
    nobody_opted_in: "D139",
    above_a_max: "D140",
    an_event_missing: "D141",
    a_wrong_amount: "D136",
    a_payee_unpaid: "D131",
}
