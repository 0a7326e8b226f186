"""Holds the event stream, the plain feeds and the audits against the whole feeds."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from ...books import BUCKETS, RULES
from ..case import Case
from ..tellers import Json, is_transient
from .books import SUPPLY, Happening, WholeBooks, happenings
from .readers import RANGES, digest
from .traders import DOOR, SECOND


class Market(Case):
    """What the market's judges share."""

    def open_books(self) -> None:
        def require(holds: object, rule: str, what: str, got: object) -> bool:
            return self.need(RULES[rule][1], holds, what, got)

        closed, answers = self.calls["closed"][0], self.calls["sign up"]
        self.numbers = {
            it["body"]["name"]: int(it["reply"]["id"]) for it in answers if it["code"] == 200
        }
        feeds = {it["shard"]: it["records"] for it in self.calls["whole feed"]}
        terms = feeds, closed["supply"], closed["first_shards"], require
        self.whole = WholeBooks({self.numbers[DOOR]}, *terms)
        self.debits = defaultdict(list)
        for fact in self.whole.orders.values():
            if fact.record["kind"] in ("paid", "sent", "debited"):
                self.debits[fact.record["transfer"]["reference"]].append(fact)
        self.events = self.calls["all events"][0]["events"]
        self.happenings = happenings(self.events)
        self.of_account: defaultdict[int, list[Happening]] = defaultdict(list)
        self.of_deal: defaultdict[str | None, list[Happening]] = defaultdict(list)
        for it in self.happenings:
            self.of_account[it.account].append(it)
            self.of_deal[it.deal].append(it)
        #: A teller withholds the events of another custodian, such as that of `kedge dev`.
        self.withheld = self.of_other_custodians()
        #: Only a hold's account is otherwise opened with no event.
        self.escrows = set(self.whole.histories) - set(self.of_account) - self.withheld - {0}

    def of_other_custodians(self) -> set[int]:
        """A custodian owns a lane in every bucket."""
        owned = defaultdict(set)
        for account, steps in self.whole.histories.items():
            owned[steps[0].fact.record.get("owner")].add(account)
        others = (it for it in owned.values() if self.numbers[DOOR] not in it)
        return {account for it in others if len(it) >= BUCKETS for account in it}


def check(case: Market) -> None:
    check_events(case)
    check_order(case)
    check_readers(case)
    check_plain_feeds(case)
    for it in case.calls["audit"]:
        check_audit(case, it)
    check_balances(case)


def check_events(case: Market) -> None:
    leaked = case.withheld & case.of_account.keys()
    case.need("B52", not leaked, "another custodian's events were shown", sorted(leaked)[:5])
    shown = case.whole.histories.keys() - case.escrows - case.withheld
    for account in shown | case.of_account.keys():
        steps, events = case.whole.histories.get(account, []), case.of_account[account]
        due = [(it.fact.height, it.balance - before.balance) for before, it in pairwise(steps)]
        got = [(it.height, int(it.data.get("change", 0))) for it in events]
        due, got = ([it for it in changes if it[1]] for changes in (due, got))
        unequal = next(((it, other) for it, other in zip(due, got, strict=False) if it != other), 0)
        case.need("B52", due == got, "events are not the books' changes", (account, unequal))
        is_opened = sum(it.type == "account.opened" for it in events) == (account != 0)
        case.need("B52", is_opened, "an account has not one opening", account)


def check_order(case: Market) -> None:
    for earlier, later in pairwise(case.events):
        heights = [it["data"]["anchored_height"] for it in (earlier, later)]
        holds = earlier["id"] < later["id"] and heights[0] <= heights[1]
        case.need("B53", holds, "events are out of order", (earlier, later))
    debits: dict[tuple[str, int], Json] = {}
    for it in case.happenings:
        if it.type == "transfer.debited":
            debits[it.data["transfer"], it.data["leg"]] = it.data
        elif it.type in ("transfer.credited", "transfer.returned"):
            debit = debits.pop((it.data["transfer"], it.data["leg"]), None)
            if case.need("B53", debit, "a credit does not follow its own debit", it) and debit:
                fields = "from", "to", "amount", "currency", "reference", "metadata"
                is_same = all(it.data.get(name) == debit.get(name) for name in fields)
                case.need("B54", is_same, "a credit's event differs from its debit's", (it, debit))


def check_readers(case: Market) -> None:
    digests = list(map(digest, case.events))
    finals = sorted(
        (it["ended"], own[0].index)
        for it in case.calls["deal"]
        if it["code"] == 200 and it["reply"].get("is_final") and (own := case.of_deal[it["key"]])
    )
    needed = [0, *accumulate((index + 1 for _, index in finals), max)]
    for reader in {it["reader"] for it in case.calls["read events"]}:
        low, high = RANGES.get(reader, RANGES["all"])
        buckets = (it.account % BUCKETS for it in case.happenings)
        due = [it for it, bucket in zip(digests, buckets, strict=True) if low <= bucket <= high]
        ids, count = "B52 B55" if reader in ("low", "high") else "B52", 0
        for entry in (it for it in case.calls["read events"] if it["reader"] == reader):
            when, start, count = entry["ended"], count, count + len(entry["got"])
            is_served = entry["code"] == 200 or is_transient(entry["code"])
            case.need("D100", is_served, "a page of events was refused", entry, when)
            what = "a reader missed or repeated an event"
            if not case.need(ids, entry["got"] == due[start:count], what, (reader, start), when):
                break
            if reader == "all" and not entry["more"]:
                least = needed[bisect_left(finals, entry["began"], key=lambda it: it[0])]
                case.need("D119", count >= least, "a last page lacks a final event", entry, when)
        case.need(ids, count == len(due), "a reader ends elsewhere", (reader, count, len(due)))


def on_hand(standing: Json) -> str:
    """A borrower's money is called its funds."""
    return str(standing["funds"] if "funds" in standing else standing["balance"])


def check_plain_feeds(case: Market) -> None:
    """One has every record that moves the first currency. It was copied last."""
    for feed, plain in zip(case.calls["feed"], case.calls["plain feed"], strict=True):
        due, got = (
            [it for it in each["records"] if it["kind"] != "stayed"] for each in (feed, plain)
        )
        unequal = [it for it in zip(got, due, strict=False) if it[0] != it[1]]
        case.need("D118", not unequal, "a plain feed is not the first currency's", unequal[:1])
        case.need("D118", len(got) >= len(due), "a plain feed ends too soon", due[len(got) :][:1])
    for entry in case.calls["plain balances"]:
        if entry["outcome"] == "answered":
            standings = zip(entry["accounts"], entry["reply"]["standings"], strict=True)
            shown = [it for it, standing in standings if on_hand(standing) != "0"]
            is_shown = any(case.whole.currencies[it] for it in shown)
            case.need("D118", not is_shown, "another currency was shown", entry, entry["ended"])


def check_audit(case: Market, entry: Json) -> None:
    reply, books = entry["reply"], case.whole
    codes = [it.get("code") for it in case.calls["currencies"][0]["listed"]]
    second = [it for it in reply["currencies"] if it["code"] == SECOND and it["supply"] != "0"]
    supplies = [(0, case.calls["closed"][0]["supply"], reply)]
    for number, supply, sums in supplies + [(codes.index(SECOND), SUPPLY, it) for it in second]:
        flying = books.flying(number, reply["height"])
        got = reply["ok"], int(sums["in_flight"]), int(sums["balances"])
        holds = got == (True, flying, supply - flying)
        case.need("B48 D19", holds, "a false audit", (reply, flying), entry["ended"])


def check_balances(case: Market) -> None:
    for entry in case.calls["whole balances"]:
        if entry["outcome"] == "answered":
            height = entry["reply"]["anchored_height"]
            steps = [case.whole.at(it, height) for it in entry["accounts"]]
            due = [str(it.balance if it else 0) for it in steps]
            holds = due == [on_hand(it) for it in entry["reply"]["standings"]]
            case.need("B12 B48", holds, "a false balance at a height", entry, entry["ended"])
