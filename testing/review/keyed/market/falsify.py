"""Lies about the market. The judge must catch each by the right promise."""

from collections.abc import Callable, Iterator

from ..falsify import Copy
from ..tellers import Json
from .judge import verdict


class Forgery(Copy):
    UNREAD = ("transfer", "batch", "page", "listing", "pay", "read key", "balance", "counters")

    @property
    def stream(self) -> list[Json]:
        events: list[Json] = next(self.calls("all events"))["events"]
        return events

    def events(self, kind: str, deal: str = "") -> Iterator[Json]:
        """Those of a type, which were caused by a kind of deal."""
        for it in self.stream:
            if it["type"] == kind and it["data"].get("metadata", {}).get("deal", "").startswith(
                deal
            ):
                yield it

    def answered(self, call: str) -> Iterator[Json]:
        return (
            it
            for it in self.calls(call)
            if it.get("code") == 200 or it.get("outcome") == "answered"
        )

    def answers(self, kind: str, told: str = "done") -> Iterator[Json]:
        return (
            it for it in self.calls("deal") if (it["deal"]["kind"], verdict(it)) == (kind, told)
        )

    def debit(self, reference: str) -> Json:
        return next(
            it for it in self.records("paid", "sent") if it["transfer"]["reference"] == reference
        )

    def bought_leg(self) -> Json:
        """A dealer's payment into a till would have the same reference, so this goes by the payee."""
        bought = next(self.answers("exchange"))["reply"]["legs"][1]
        paid: Iterator[Json] = (it["transfer"] for it in self.records("paid", "sent", "debited"))
        wanted = bought["reference"], bought["to"]
        return next(it for it in paid if (it["reference"], str(it["payee"])) == wanted)

    def records(self, *kinds: str) -> Iterator[Json]:
        feeds = self.calls("whole feed")
        return (it for feed in feeds for it in feed["records"] if it["kind"] in kinds)

    def put_before(self, event: Json, kind: str) -> None:
        data = {it: event["data"][it] for it in ("account", "anchored_height")}
        self.stream.insert(self.stream.index(event), event | {"type": kind, "data": data})

    def tell_all(self, answer: Json, code: int, **reply: object) -> None:
        """Every answer about one key says this."""
        for it in [*self.calls("deal"), *self.calls("cancel deal")]:
            if it["deal"]["key"] == answer["key"]:
                it["code"], it["reply"] = code, {"replayed": True, "legs": [], **reply}


def a_name_with_two_accounts(it: Forgery) -> None:
    list(it.answered("sign up"))[-1]["reply"]["id"] = "77"


def a_frozen_account_pays(it: Forgery) -> None:
    it.put_before(next(it.events("hold.placed")), "account.frozen")


def a_closed_account_receives(it: Forgery) -> None:
    it.put_before(next(it.events("transfer.credited", "pay")), "account.closed")


def an_open_account_sends_back(it: Forgery) -> None:
    door = next(it.events("account.closed"))["data"]["account"]
    next(x for x in it.events("transfer.returned") if x["data"]["to"] == door)
    for event in list(it.events("account.closed")):
        event["type"] = "account.reopened"


def a_teller_pays_after_a_rekey(it: Forgery) -> None:
    it.put_before(next(it.events("hold.placed")), "account.rekeyed")


def an_old_key_pays(it: Forgery) -> None:
    next(it.calls("old owner"))["orders"] = next(it.answered("new owner"))["orders"]


def money_changes_its_currency(it: Forgery) -> None:
    del next(x for x in it.records("paid") if "currency" in x)["currency"]


def an_audit_hides_money(it: Forgery) -> None:
    sums = next(it.calls("audit"))["reply"]["currencies"][-1]
    sums["balances"], sums["supply"] = str(int(sums["balances"]) - 1), "1"


def a_false_past_balance(it: Forgery) -> None:
    next(it.answered("whole balances"))["reply"]["standings"][-1] = {"balance": "1"}


def half_an_exchange(it: Forgery) -> None:
    it.bought_leg()["reference"] = "ff" * 16


def a_hold_ends_twice(it: Forgery) -> None:
    it.stream.append(next(it.events("hold.released")))


def two_keys_end_a_hold(it: Forgery) -> None:
    it.tell_all(next(it.answers("release", "no_such_hold")), 200, status="released")


def a_capture_beyond_its_hold(it: Forgery) -> None:
    hold = next(it.answers("capture"))["deal"]["hold"]
    next(x for x in it.events("hold.placed") if x["data"]["hold"] == hold)["data"]["amount"] = "0"


def a_capture_after_its_time(it: Forgery) -> None:
    next(it.events("hold.released", "capture"))["timestamp"] = "2999-01-01T00:00:00Z"


def an_early_expiry(it: Forgery) -> None:
    event = next(x for x in it.events("hold.released") if "metadata" not in x["data"])
    event["timestamp"] = "2000-01-01T00:00:00Z"


def a_hold_that_ended_is_held(it: Forgery) -> None:
    next(x for x in it.answered("hold") if x["reply"]["status"] == "captured")["reply"][
        "status"
    ] = "held"


def refunds_beyond_their_leg(it: Forgery) -> None:
    refund = next(it.answers("refund"))["deal"]["content"]
    it.debit(refund["reference"])["transfer"]["amount"] = "100"


def a_refund_left_out_of_its_list(it: Forgery) -> None:
    next(x for x in it.answered("refunds") if x["reply"]["refunded"] != "0")["reply"][
        "refunded"
    ] = "0"


def an_event_missing_for_all(it: Forgery) -> None:
    next(it.events("transfer.credited"))["data"].pop("change")


def a_reader_repeats_an_event(it: Forgery) -> None:
    got = next(x for x in it.calls("read events") if x["reader"] == "stream" and x["got"])["got"]
    got.append(got[-1])


def a_credit_before_its_debit(it: Forgery) -> None:
    debit = next(it.events("transfer.debited", "pay"))
    credit = next(
        x
        for x in it.events("transfer.credited")
        if x["data"]["transfer"] == debit["data"]["transfer"]
    )
    debit["type"], credit["type"] = credit["type"], debit["type"]


def a_credit_with_no_metadata(it: Forgery) -> None:
    del next(it.events("transfer.credited", "pay"))["data"]["metadata"]


def a_range_misses_an_event(it: Forgery) -> None:
    next(x for x in it.calls("read events") if x["reader"] == "low" and x["got"])["got"].pop()


def a_stream_ends_too_soon(it: Forgery) -> None:
    page = next(x for x in it.answered("read events") if x["reader"] == "all")
    page["began"], page["more"] = it.entries[-1]["ended"], False


def an_import_pays_twice(it: Forgery) -> None:
    next(it.calls("imported"))["due"] -= 1


def a_key_changes_its_mind(it: Forgery) -> None:
    answer = next(it.answers("hold"))
    it.entries.append(answer | {"code": 402, "reply": {"status": "declined", "reason": "frozen"}})


def a_freeze_runs_again(it: Forgery) -> None:
    it.stream.append(next(it.events("account.frozen")))


def a_sweep_leaves_money(it: Forgery) -> None:
    next(it.events("transfer.debited", "sweep"))["data"]["change"] = "0"


def money_stays_in_a_till(it: Forgery) -> None:
    """A lender's money goes through a till, which then passes on none of it."""
    numbers = {x["body"]["name"]: int(x["reply"]["id"]) for x in it.answered("sign up")}
    lenders = {number for name, number in numbers.items() if name.startswith("float:")}
    paid = [x["transfer"] for x in it.records("paid", "sent")]
    tills = {x["payee"] for x in paid if x["payer"] in lenders} - set(numbers.values())
    next(x for x in paid if x["payer"] in tills)["amount"] = "0"


def an_overdraft_beyond_its_limit(it: Forgery) -> None:
    next(it.events("hold.placed"))["data"]["change"] = str(-(10**6))


def a_false_held(it: Forgery) -> None:
    next(it.answered("account"))["reply"]["held"] = str(10**6)


def another_currency_in_a_plain_feed(it: Forgery) -> None:
    opening = next(x for x in it.records("opened") if "currency" in x)
    feed = next(x for x in it.calls("plain feed") if x["shard"] == opening["shard"])
    feed["records"].insert(0, {name: x for name, x in opening.items() if name != "currency"})


LIES: dict[Callable[[Forgery], None], str] = {
    a_name_with_two_accounts: "B46",
    a_frozen_account_pays: "B47",
    a_closed_account_receives: "B47",
    an_open_account_sends_back: "B47",
    a_teller_pays_after_a_rekey: "B47",
    an_old_key_pays: "B47",
    money_changes_its_currency: "B48",
    an_audit_hides_money: "B48",
    a_false_past_balance: "B48",
    half_an_exchange: "B49",
    a_hold_ends_twice: "B50",
    two_keys_end_a_hold: "B50",
    a_capture_beyond_its_hold: "B50",
    a_hold_that_ended_is_held: "B50",
    refunds_beyond_their_leg: "B51",
    a_refund_left_out_of_its_list: "B51",
    an_event_missing_for_all: "B52",
    a_reader_repeats_an_event: "B52",
    a_credit_before_its_debit: "B53",
    a_credit_with_no_metadata: "B54",
    a_range_misses_an_event: "B55",
    an_import_pays_twice: "B56",
    a_key_changes_its_mind: "D111",
    a_freeze_runs_again: "D112",
    a_sweep_leaves_money: "D113",
    a_capture_after_its_time: "D114",
    an_early_expiry: "D114",
    money_stays_in_a_till: "D115",
    an_overdraft_beyond_its_limit: "D116",
    a_false_held: "D117",
    another_currency_in_a_plain_feed: "D118",
    a_stream_ends_too_soon: "D119",
}
