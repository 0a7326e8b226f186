"""Turns events into a journal for hledger, with assertions from the ledger's own balances.

Every posting comes from an event, and every assertion from `kedge export --all`, which reads the
state under the anchored roots. Amounts are in minor units.
"""

import json
from collections.abc import Iterable, Iterator, Mapping
from typing import Any
from urllib.parse import quote

Event = Mapping[str, Any]
#: The rows of `kedge export --all`.
Export = Iterable[Mapping[str, str]]

# hledger checks assertions in order of date, and leaders' clocks need not follow the stream's order.
DATE = "2000-01-01"


def amount(number: int | str, currency: str) -> str:
    """A code can have digits, and then needs its quotes."""
    return f'{number} "{currency}"'


def other_side(event: Event) -> str:
    """Where an event's money came from, or went."""
    data, family = event["data"], event["type"].partition(".")[0]
    if family == "hold":
        return "accounts:" + str(data["hold"]).split("-")[1]
    if family == "currency":
        return "equity:issued"
    if family == "transfer":
        return f"in flight:{data['transfer']}:{data['leg']}"
    return f"in flight:credit line:{data['from']}:{data['to']}"


def transaction(event: Event) -> Iterator[str]:
    """Users' text is percent-encoded, so that it cannot end its line, or make a tag or a date."""
    data = event["data"]
    yield f"{DATE} ({event['id']}) {event['type']}"
    for name in ("reference", "metadata"):
        if name in data:
            yield f"    ; {name}:{quote(json.dumps(data[name]), safe='')}"
    yield f"    accounts:{data['account']}  {amount(data['change'], data['currency'])}"
    yield f"    {other_side(event)}"


def opening(export: Export) -> Iterator[str]:
    yield f"{DATE} genesis"
    for row in export:
        if row["balance"] != "0":
            yield f"    accounts:{row['account']}  {amount(row['balance'], row['currency'])}"
    yield "    equity:genesis"


def assertions(height: int, export: Export) -> Iterator[str]:
    """`==` also asserts that an account has no other currency."""
    for row in export:
        yield f"{DATE} anchored height {height}"
        yield f"    accounts:{row['account']}  0 == {amount(row['balance'], row['currency'])}"


def journal(events: Iterable[Event], exports: Mapping[int, Export]) -> Iterator[str]:
    """The lines for all events, given exports at height 0, at rest at the end, and anywhere between."""
    yield from opening(exports[0])
    heights, channels = sorted(exports), set()
    for event in events:
        while heights and heights[0] < event["data"]["anchored_height"]:
            yield from assertions(heights[0], exports[heights.pop(0)])
        if "change" in event["data"]:
            yield from transaction(event)
            channels.add(other_side(event))
    for height in heights:
        yield from assertions(height, exports[height])
    for channel in sorted(it for it in channels if it.startswith("in flight")):
        yield f"{DATE} nothing is left in flight"
        yield f"    {channel}  0 == 0"
