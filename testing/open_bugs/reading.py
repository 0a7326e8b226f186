"""Reading a teller's events."""

from collections.abc import Callable

from .caller import Caller, Json
from .waiting import eventually


def events_until(teller: Caller, cursor: str, is_last: Callable[[Json], bool]) -> list[Json]:
    """All events from `cursor` on, as far as the page that has the awaited one."""
    events: list[Json] = []

    def has_read_it() -> bool:
        nonlocal cursor
        page = teller.get(f"events?limit=1000&from={cursor}").ok()
        events.extend(page["events"])
        cursor = page["next"]
        return any(map(is_last, events))

    eventually("the event has come", has_read_it)
    return events
