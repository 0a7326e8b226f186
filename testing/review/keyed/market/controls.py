"""Holds names, flags, limits and an account's figures against the events."""

from collections import defaultdict

from ..tellers import Json, is_transient
from .books import Happening
from .stream import Market

SPENDING = ("transfer.debited", "hold.placed")


def check(case: Market) -> None:
    check_names(case)
    named = set(case.numbers.values())
    for it in case.happenings:
        if it.account in named:
            check_event(case, it)
    check_returns(case)
    check_reads(case)


def check_names(case: Market) -> None:
    calls = defaultdict(list)
    for it in case.calls["sign up"]:
        if not is_transient(it["code"]):
            calls[it["body"]["name"]].append(it)
    openings = defaultdict(list)
    for event in case.happenings:
        if event.type == "account.opened":
            openings[event.data.get("metadata", {}).get("name")].append(event.data)
    for name, entries in calls.items():
        if case.need("B46", len(openings[name]) == 1, "a name has not one account", name):
            account, code = (openings[name][0][it] for it in ("account", "currency"))
            for it in entries:
                got = it["reply"].get("id") or it["reply"]["reason"]
                due = account if it["body"]["currency"] == code else "name_taken"
                case.need("B46", got == due, "a name's wrong answer", it, it["ended"])
        firsts = [it for it in entries if it["reply"].get("replayed") is False]
        case.need("D98", len(firsts) < 2, "two calls were told that they opened it", firsts)


def check_event(case: Market, it: Happening) -> None:
    if it.type in SPENDING:
        case.need("B47", not it.before.is_frozen, "a frozen account paid", it)
        is_allowed = not (it.before.is_rekeyed and it.deal)
        case.need("B47", is_allowed, "a teller paid from an account that had left it", it)
        case.need("D116", it.after.on_hand >= it.after.floor, "it spent beyond its limit", it)
        if (it.deal or "").startswith("sweep"):
            case.need("D113", it.after.on_hand == it.after.lent, "a sweep left another sum", it)
    elif it.type == "transfer.credited":
        case.need("B47", not it.before.is_closed, "a closed account received", it)
    elif it.type == "account.limited":
        is_met = it.after.lent == it.after.limit or it.after.on_hand == 0 < it.after.floor
        case.need("D116", is_met, "what is lent does not follow the limit", it)
    elif (it.deal or "").startswith("exchange") and it.data.get("leg") == 1:
        pass  # A decline is then for the dealer's state, and its event is the customer's.
    elif it.type == "transfer.declined" and it.data["reason"] == "frozen":
        case.need("D102", it.before.is_frozen, "declined as frozen, and it was not", it)
    elif it.type == "transfer.declined" and it.data["reason"] == "insufficient_funds":
        spare = it.before.on_hand - it.before.floor
        is_true = (it.deal or "").startswith("capture") or spare < int(it.data.get("amount", 1))
        case.need("D102 D116", is_true, "declined, and it had the money", it)


def check_returns(case: Market) -> None:
    """A return to a payer is judged by the payee's states since the debit."""
    debits = {}
    for it in case.happenings:
        if it.type == "transfer.debited":
            debits[it.data["transfer"], it.data["leg"]] = it.index
        elif it.type == "transfer.returned" and int(it.data["to"]) in case.whole.closable:
            start = debits.get((it.data["transfer"], it.data["leg"]), 0)
            events = [x for x in case.of_account[int(it.data["to"])] if x.index < it.index]
            since = [x.before for x in events if x.index > start] + [events[-1].after]
            case.need("B47", any(x.is_closed for x in since), "an open account sent it back", it)


def check_reads(case: Market) -> None:
    """A read shows a state that is no older than any of its account's deals that was answered."""
    answers = defaultdict(list)
    for it in case.calls["deal"]:
        scope = it["deal"]["scope"]
        own = [x.index for x in case.of_deal[it["key"]] if x.account == scope]
        if it["code"] in (200, 402) and own:
            answers[scope].append((it["ended"], own[0]))
    states = {it: [(x.index, x.after.shown()) for x in case.of_account[it]] for it in answers}
    for entry in case.calls["account"]:
        if "teller" in entry and not is_transient(entry["code"]):
            account, reply = entry["account"], entry["reply"]
            least = max((it for when, it in answers[account] if when < entry["began"]), default=0)
            due: list[Json] = [it for index, it in states.get(account, []) if index >= least]
            holds = any(it.items() <= reply.items() for it in due)
            got = entry, due[:3]
            case.need("D99 D117", holds, "an account is stale or false", got, entry["ended"])
