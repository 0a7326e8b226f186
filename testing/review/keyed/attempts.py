"""A record's calls, as one attempt for each key that they name."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .tellers import Json

ScopedKey = tuple[int, str]
#: A leg's payee, amount and reference.
Leg = tuple[int, int, str]


@dataclass(slots=True)
class Attempt:
    entry: Json
    #: What a transfer asked for. A cancellation or a read has none.
    content: Json | None
    code: int | None
    reply: Json

    @property
    def is_write(self) -> bool:
        return not self.entry["call"].startswith("read")

    @property
    def outcome(self) -> Json | None:
        """The transfer that the answer shows."""
        return self.reply if "id" in self.reply else self.reply.get("transfer")

    @property
    def problem(self) -> str | None:
        return self.reply["reason"] if "outcome" in self.reply else None

    @property
    def may_have_acted(self) -> bool:
        return self.is_write and self.entry["sent"] and self.reply.get("outcome") != "refused"

    def __repr__(self) -> str:
        when = {it: self.entry[it] for it in ("call", "teller", "began", "ended")}
        return f"{when} {self.code} {self.reply} for {self.content}"


def legs_of(transfer: Json) -> list[Leg]:
    """Of a request or of an answer."""
    legs = transfer.get("legs", [transfer])
    return [(int(it["to"]), int(it["amount"]), it["reference"]) for it in legs]


def content_of(body: Json) -> Json:
    return {name: it for name, it in body.items() if name not in ("key", "wait_for", "timeout_ms")}


def by_key(entries: list[Json]) -> dict[ScopedKey, list[Attempt]]:
    found = defaultdict(list)
    for entry in entries:
        for key, attempt in attempts_of(entry):
            found[key].append(attempt)
    return found


def attempts_of(entry: Json) -> Iterator[tuple[ScopedKey, Attempt]]:
    call, code, reply = entry["call"], entry.get("code"), entry.get("reply") or {}
    if call in ("cancel key", "read key", "read transfer"):
        yield (entry["payer"], entry["key"]), Attempt(entry, None, code, reply)
    elif call == "transfer":
        key = int(entry["body"]["from"]), entry["key"]
        yield key, Attempt(entry, content_of(entry["body"]), code, reply)
    elif call == "batch":
        items = entry["body"]["transfers"]
        results = reply.get("transfers", [reply] * len(items))
        for item, result in zip(items, results, strict=False):
            own = result.get("error", result)
            own_code = own["status"] if "outcome" in own else code
            yield (int(item["from"]), item["key"]), Attempt(entry, content_of(item), own_code, own)
