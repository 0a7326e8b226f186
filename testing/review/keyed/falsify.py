"""Puts one lie at a time into a sound record. The judge must catch each by the right promise."""

import json
from collections.abc import Callable, Iterator
from functools import partial
from multiprocessing import get_context
from typing import TypeVar

from .attempts import Attempt, by_key, legs_of
from .callers import moment
from .case import Case
from .tellers import Json

PROCESSES = 4
Judge = Callable[[list[Json]], Case]


class Copy:
    """A copy of a record. A lie that finds nothing to change raises StopIteration."""

    #: The large calls that its judge does not read.
    UNREAD: tuple[str, ...] = ()

    def __init__(self, lines: list[str]) -> None:
        self.entries: list[Json] = [json.loads(it) for it in lines]

    def calls(self, name: str) -> Iterator[Json]:
        return (it for it in self.entries if it["call"] == name)


T = TypeVar("T", bound=Copy)


class Forgery(Copy):
    UNREAD = ("deal", "cancel deal", "whole feed", "plain feed", "all events", "read events")

    def __init__(self, lines: list[str]) -> None:
        super().__init__(lines)
        self.keys = list(by_key(self.entries).values())

    def key(
        self, status: str = "credited", is_fit: Callable[[Json], object] = bool
    ) -> list[Attempt]:
        """The attempts at a key with one content. The last is a replay that has this status."""
        return next(
            key
            for key in self.keys
            if key[-1].reply.get("status") == status and key[-1].content and is_fit(key[-1].content)
            if all(it.content in (None, key[-1].content) for it in key)
            if any(it.is_write and it.reply.get("replayed") is False for it in key[:-1])
        )

    def last_answer(self, status: str = "credited") -> Json:
        return self.key(status)[-1].reply

    def rewrite(self, key: list[Attempt], change: Callable[[Json], object]) -> None:
        """Changes what every attempt at a key had asked for."""
        for attempt in key:
            body = attempt.entry["body"] or {}
            for item in body.get("transfers", [body]):
                if attempt.content and attempt.content.items() <= item.items():
                    change(item)

    def ask_again(self, call: str, code: int, reply: Json, **changes: object) -> None:
        """Adds a last call about a key that has paid."""
        answers = (it for it in self.calls("transfer") if it["code"] == 200)
        first = next(it for it in answers if it["reply"]["status"] == "credited")
        when = self.entries[-1]["ended"]
        late = {"call": call, "began": when, "ended": when, "code": code}
        late |= {"body": first["body"] | changes, "payer": int(first["body"]["from"])}
        self.entries.append(first | late | {"reply": reply or first["reply"] | {"replayed": True}})


def is_single(content: Json) -> bool:
    return "to" in content


def paid_twice(forgery: Forgery) -> None:
    reference = legs_of(forgery.key(is_fit=is_single)[-1].reply)[0][2]
    records = (it for feed in forgery.calls("feed") for it in feed["records"][::-1])
    next(it for it in records if it["kind"] == "paid")["transfer"]["reference"] = reference


def a_leg_not_debited(forgery: Forgery) -> None:
    leg = {"to": "130", "amount": "1", "reference": "ff" * 16}
    key = forgery.key(is_fit=lambda it: "legs" in it)
    forgery.rewrite(key, lambda it: it.update(legs=[*it["legs"], leg]))


def a_payment_lost(forgery: Forgery) -> None:
    forgery.rewrite(forgery.key(is_fit=is_single), lambda it: it.update(reference="ff" * 16))


def paid_after_its_deadline(forgery: Forgery) -> None:
    key = forgery.key()
    forgery.rewrite(key, lambda it: it.update(deadline=moment(key[0].entry["wall"] - 600)))


def cancelled_and_paid(forgery: Forgery) -> None:
    forgery.last_answer()["status"] = "cancelled"


def two_outcomes(forgery: Forgery) -> None:
    forgery.last_answer("declined")["id"] = "100-0"


def two_first_uses(forgery: Forgery) -> None:
    forgery.last_answer()["replayed"] = False


def other_metadata(forgery: Forgery) -> None:
    forgery.last_answer()["metadata"] = "other"


def answered_early(forgery: Forgery) -> None:
    forgery.last_answer()["is_final"] = False


def called_returned(forgery: Forgery) -> None:
    for it in [reply := forgery.last_answer(), *reply["legs"]]:
        it["status"] = "returned"


def other_content_accepted(forgery: Forgery) -> None:
    forgery.ask_again("transfer", 200, {}, metadata="other")


def own_content_refused(forgery: Forgery) -> None:
    forgery.ask_again("transfer", 409, {"reason": "key_reused", "outcome": "refused"})


def a_key_forgotten(forgery: Forgery) -> None:
    forgery.ask_again("read key", 404, {"reason": "not_found", "outcome": "refused"})


def refused_for_good(forgery: Forgery) -> None:
    forgery.ask_again("transfer", 403, {"reason": "not_owner", "outcome": "refused"})


def refused_and_paid(forgery: Forgery) -> None:
    for it in forgery.key():
        it.reply.pop("id", None)
        it.reply.pop("transfer", None)
        it.reply.update(status=503, reason="unavailable", outcome="refused", retry_after_ms=1)
        it.entry["sent"] &= bool(it.code)


def declined_with_funds(forgery: Forgery) -> None:
    key = forgery.key("declined", is_single)
    forgery.rewrite(key, lambda it: it.update(amount="0"))
    for attempt in key:
        (attempt.outcome or {})["reason"] = "insufficient_funds"


def a_result_missing(forgery: Forgery) -> None:
    next(it for it in forgery.calls("batch") if it["code"] == 200)["reply"]["transfers"].pop()


def a_stale_balance(forgery: Forgery) -> None:
    reads = [it for it in forgery.calls("balance") if it["code"] == 200 and it["account"] == 130]
    first = next(iter(reads))
    first["began"] = first["ended"] = forgery.entries[-1]["ended"]


def final_before_its_anchor(forgery: Forgery) -> None:
    when = forgery.entries[-1]["ended"]
    answer = {"outcome": "answered", "reply": {"anchored_height": 1}}
    forgery.entries.append({"call": "anchor", "began": when, "ended": when, **answer})


def a_false_line(forgery: Forgery) -> None:
    pages = (it["reply"]["lines"] for it in forgery.calls("page") if it["code"] == 200)
    next(filter(None, pages))[0]["balance"] += "0"


def a_line_left_out_of_a_period(forgery: Forgery) -> None:
    next(it for it in forgery.calls("listing") if it["before_us"] and it["lines"])["lines"].pop()


LIES: dict[Callable[[Forgery], None], str] = {
    paid_twice: "B27",
    a_leg_not_debited: "B32",
    a_payment_lost: "B5",
    paid_after_its_deadline: "B31",
    cancelled_and_paid: "B30",
    two_outcomes: "B26",
    two_first_uses: "D98",
    other_metadata: "B33",
    answered_early: "D96",
    called_returned: "D95",
    other_content_accepted: "B28",
    own_content_refused: "B26",
    a_key_forgotten: "B29",
    refused_for_good: "D100",
    refused_and_paid: "D97",
    declined_with_funds: "D102",
    a_result_missing: "D101",
    a_stale_balance: "D99",
    final_before_its_anchor: "B4",
    a_false_line: "D105",
    a_line_left_out_of_a_period: "B37",
}


def is_caught(
    lines: list[str], kind: type[T], judge: Judge, lie: Callable[[T], None], promise: str
) -> bool | None:
    """None if the lie cannot be told."""
    forgery = kind(lines)
    try:
        lie(forgery)
    except StopIteration:
        return None
    return promise in judge(forgery.entries).broken


def all_are_caught(
    lines: list[str],
    kind: type[T],
    judge: Judge,
    lies: dict[Callable[[T], None], str],
    may_be_short: bool,
) -> bool:
    """A short record may have nothing that some lie could change."""
    unread = tuple(f'{{"call":"{it}"' for it in kind.UNREAD)
    lines = [it for it in lines if not it.startswith(unread)]
    with get_context("fork").Pool(PROCESSES) as pool:
        work = partial(is_caught, lines, kind, judge)
        results = pool.starmap(work, lies.items(), len(lies) // PROCESSES + 1)
    missed, untold = (
        [lie.__name__ for lie, it in zip(lies, results, strict=True) if it is wanted]
        for wanted in (False, None)
    )
    print(f"lies: {results.count(True)} caught, missed {missed}, not told {untold}")
    return not missed and (may_be_short or not untold)
