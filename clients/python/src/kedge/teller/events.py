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
        if cursor == "now" and page.time:
            # The teller may have had the call late.
            cursor = f"now@{timestamp(page.time - timedelta(seconds=waited))}"
            continue
        if page.events or waited >= MAX_SILENCE_SECONDS:
            return page
        if not page.more:
            yield POLL_SECONDS
        cursor = page.next
