"""Holds balances, finality and statements against the books."""

from bisect import bisect_left
from itertools import accumulate, pairwise
from math import inf

from ..books import Step
from .case import Case
from .tellers import Json, is_transient


def check(case: Case) -> None:
    for entry in case.calls["balance"]:
        check_balance(case, entry)
    check_finality(case)
    check_pages(case)
    for entry in case.calls["listing"]:
        check_listing(case, entry)
    for entry in case.calls["closing balances"]:
        if entry["outcome"] == "answered":
            check_closing_balances(case, entry)


def check_balance(case: Case, entry: Json) -> None:
    account, code, when = entry["account"], entry["code"], entry["ended"]
    if is_transient(code):
        return
    exists = account in case.books.histories
    if case.need("D100", code == (200 if exists else 404), "a read was refused", entry, when):
        steps = case.steps_between(account, entry["began"], when) if exists else []
        holds = not exists or any(str(it.balance) == entry["reply"]["balance"] for it in steps)
        case.need("D99", holds, "a balance is stale or false", entry, when)


def check_finality(case: Case) -> None:
    finals = sorted(case.finals)
    heights = [0, *accumulate((height for _, height in finals), max)]
    for entry in case.calls["anchor"]:
        if entry["outcome"] == "answered":
            least = heights[bisect_left(finals, entry["began"], key=lambda it: it[0])]
            holds = entry["reply"]["anchored_height"] >= least
            case.need("B4 D96", holds, "final before it was anchored", entry, entry["ended"])


def movements(steps: list[Step]) -> list[tuple[Step, Json]]:
    """An account's statement as a teller gives it."""
    lines = []
    for before, step in pairwise(steps):
        if step.balance != before.balance:
            record, transfer = step.fact.record, step.fact.record["transfer"]
            is_back = record.get("is_return") or record.get("delivery") == "refunded"
            kind = "debit" if step.balance < before.balance else "return" if is_back else "credit"
            line = {"kind": kind, "from": transfer["payer"], "to": transfer["payee"]}
            line |= {"amount": transfer["amount"], "balance": step.balance}
            lines.append((step, {name: str(it) for name, it in line.items()}))
    return lines


def check_pages(case: Case) -> None:
    accounts = {it["account"] for it in case.calls["page"]}
    lines = {it: movements(case.books.histories[it]) for it in accounts}
    offsets = {(it, ""): 0 for it in accounts}
    for entry in case.calls["page"]:
        account, reply, when = entry["account"], entry["reply"], entry["ended"]
        if entry["code"] != 200:
            case.need("D100", is_transient(entry["code"]), "a page was refused", entry, when)
            continue
        start = offsets[account, entry["cursor"]]
        end = offsets[account, reply["next"]] = start + len(reply["lines"])
        due = [line for _, line in lines[account][start:end]]
        got = [{name: it[name] for name in lines[account][0][1]} for it in reply["lines"]]
        case.need("D16 D105", got == due, "a page is not the account's history", entry, when)
        if not reply["more"]:
            rest = [step.fact.known for step, _ in lines[account][end : end + 1]]
            is_whole = min(rest, default=inf) > entry["began"]
            case.need("D99", is_whole, "a statement ends too soon", entry, when)


def check_listing(case: Case, entry: Json) -> None:
    """A node's statement: the newest lines, or all of a period."""
    account, when = entry["account"], entry["ended"]
    steps = case.books.histories[account]
    due = []
    for before, step in zip([0, *(it.balance for it in steps)], steps, strict=False):
        record = step.fact.record
        if entry["since_us"] <= record["time_us"] < (entry["before_us"] or inf):
            due.append([record["shard"], record["place"], step.balance - before, step.balance])
    got = entry["lines"][::-1] if entry["order"] == "desc" else entry["lines"]
    if entry["before_us"]:
        case.need("B37", got == due, "a period's lines are wrong", (entry, due), when)
    else:
        tops = [steps.index(it) + 1 for it in case.steps_between(account, entry["began"], when)]
        holds = got and any(got == due[:top][-len(got) :] for top in tops)
        case.need("B37 D7", holds, "the newest lines are wrong", entry, when)


def check_closing_balances(case: Case, entry: Json) -> None:
    height, when = entry["reply"]["anchored_height"], entry["ended"]
    for account, standing in zip(entry["accounts"], entry["reply"]["standings"], strict=True):
        step = case.books.at(account, height)
        holds = standing["balance"] == str(step.balance if step else 0)
        case.need("B12 B38", holds, "a false balance at a height", entry, when)
        is_earlier = not step or step.fact.record["time_us"] < entry["before_us"]
        case.need("B38", is_earlier, "a balance at a time has a later payment", entry, when)
