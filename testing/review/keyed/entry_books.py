"""Books that know the records of entries between shards, as an exchange leaves them."""

from collections import defaultdict
from collections.abc import Iterator

from ..books import Books, Fact, ticket
from .tellers import Json

#: The kinds of record that move no money of the first currency.
IDLE_KINDS = ("requested", "changed", "noted", "issued")


def in_first_currency(feeds: list[list[Json]]) -> list[list[Json]]:
    """Filters all shards' whole feeds. A cancellation names no currency, and has that of its account."""
    openings = (it for feed in feeds for it in feed if it["kind"] == "opened")
    foreign = {it["account"] for it in openings if "currency" in it}

    def is_kept(record: Json) -> bool:
        is_foreign = "currency" in record or record.get("payer") in foreign
        return not is_foreign and record["kind"] not in IDLE_KINDS

    return [list(filter(is_kept, it)) for it in feeds]


def is_return(resolved: Json) -> bool:
    return resolved["delivery"] in ("refunded", "returned")


def causes(feed: list[Json]) -> Iterator[tuple[Json, Json | None]]:
    """An entry's records on one shard end with the one that says how it came."""
    cause = None
    for record in reversed(feed):
        if record["kind"] == "stayed":
            cause = record.get("ticket")
        if record["kind"] in ("debited", "resolved", "stayed"):
            yield record, cause


class EntryBooks(Books):
    def __init__(self, feeds: dict[int, list[Json]], *rest: object) -> None:
        #: The debits that each undecided entry carries, and those that each departure took along.
        self.carried: defaultdict[tuple[int, str], list[Fact]] = defaultdict(list)
        self.cargoes: dict[Fact, list[Fact]] = {}
        #: What each shard has decided since its last record `stayed`.
        self.resolutions: defaultdict[int, list[Fact]] = defaultdict(list)
        #: The ticket by which the entry came, for each record that an arriving entry has left.
        self.causes = {id(it): cause for feed in feeds.values() for it, cause in causes(feed)}
        Books.__init__(self, feeds, *rest)

    def has_left(self, record: Json) -> bool:
        cause = self.causes.get(id(record))
        return bool(Books.has_left(self, record) and (not cause or ticket(cause) in self.receipts))

    def debited(self, fact: Fact, record: Json) -> None:
        self.take_nonce(fact, int(record["transfer"]["amount"]))
        self.carried[record["account"], record["key"]].append(fact)

    def resolved(self, fact: Fact, record: Json) -> None:
        leg, is_back = record["transfer"], is_return(record)
        self.resolutions[record["shard"]].append(fact)
        owed, amount = leg["payer" if is_back else "payee"], int(leg["amount"])
        is_right = self.lives_here(owed, record) != ("onward" in record)
        self.require(is_right, "delivery", "an entry's leg went the wrong way", record)
        if "onward" in record:
            self.send(fact, record["onward"], amount, is_back)
        else:
            self.change(fact, owed, amount)
            if origin := self.orders.get((leg["payer"], leg["nonce"])):
                origin.delivery = fact

    def stayed(self, fact: Fact, record: Json) -> None:
        if "ticket" in record:
            self.arrive(fact, "account", "key")
        entry, ends = (record["account"], record["key"]), self.resolutions.pop(record["shard"], [])
        if "onward" in record:
            self.cargoes[fact], due = list(self.carried[entry]), []
            self.send(fact, record["onward"], 0)
        else:
            due = [it.record["transfer"] for it in self.carried.pop(entry, [])]
        is_whole = [it.record["transfer"] for it in ends] == due
        is_whole &= len({is_return(it.record) for it in ends}) < 2
        self.require(is_whole, "once", "an entry's legs did not all end once, and alike", record)
