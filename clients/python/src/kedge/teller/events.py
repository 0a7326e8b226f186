"""The calls that read the stream of final events."""

import time
from datetime import datetime, timedelta
from urllib.parse import urlencode

from .answers import EventPage
from .attempts import Steps
from .caller import Caller
from .requests import digits, timestamp

POLL_SECONDS = 0.1
# A follower gets an empty page after so long, so that its saved cursor outruns pruning.
MAX_SILENCE_SECONDS = 5.0
# A page from "now" that takes longer may stand for a later moment than the follower meant.
MAX_DELAY_SECONDS = 0.25

Start = str | datetime | None
"""A cursor, a time, `"now"`, or None for the beginning."""


def events(
    caller: Caller,
    cursor: Start = None,
    *,
    buckets: str | None = None,
    limit: int = 1000,
    timeout: float | None = None,
) -> Steps[EventPage]:
    """A page of up to 10,000 events. `buckets`, such as `"0-1023"`, picks a share of the accounts."""
    query = {"limit": digits(limit)}
    if cursor is not None:
        query["from"] = cursor if isinstance(cursor, str) else timestamp(cursor)
    if buckets is not None:
        query["buckets"] = buckets
    return caller.read(EventPage, f"/v1/events?{urlencode(query)}", timeout)


def wait_for_events(
    caller: Caller, cursor: Start, buckets: str | None, limit: int
) -> Steps[EventPage]:
    """The next page that has events, or an empty one after a silence."""
    began = time.monotonic()
    while True:
        page = yield from events(caller, cursor, buckets=buckets, limit=limit)
        waited = time.monotonic() - began
        if cursor == "now" and page.time and waited > MAX_DELAY_SECONDS:
            asked = f"now@{timestamp(page.time - timedelta(seconds=waited))}"
            again = yield from events(caller, asked, buckets=buckets, limit=limit)
            # Counting back passes over older records that have become final since the first page.
            page = min(page, again, key=_start_of)
        if page.events or waited >= MAX_SILENCE_SECONDS:
            return page
        if not page.more:
            yield POLL_SECONDS
        cursor = page.next


def _start_of(page: EventPage) -> tuple[str, bool]:
    """Cursors sort as their events do, and `next` comes after the event that has it as its id."""
    return (page.events[0].id, False) if page.events else (page.next, True)
