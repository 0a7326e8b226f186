"""The calls that read the stream of final events."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Generator
from contextlib import suppress
from datetime import datetime
from typing import Any, Self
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


def take_start(caller: Caller, cursor: Start) -> Steps[EventPage | None]:
    """The empty page whose `next` is the ledger's cursor for `"now"`. Other starts are fixed already."""
    return (yield from events(caller, cursor)) if cursor == "now" else None


def wait_for_events(
    caller: Caller, cursor: Start, buckets: str | None, limit: int
) -> Steps[EventPage]:
    """The next page that has events, or an empty one after a silence."""
    began = time.monotonic()
    while True:
        page = yield from events(caller, cursor, buckets=buckets, limit=limit)
        if page.events or time.monotonic() - began >= MAX_SILENCE_SECONDS:
            return page
        if not page.more:
            yield POLL_SECONDS
        cursor = page.next


class Following(AsyncIterator[EventPage]):
    """Pages of events without end. Awaiting it waits until its start is a cursor."""

    def __init__(
        self,
        cursor: Start,
        start: Callable[[], Coroutine[Any, Any, EventPage | None]],
        read: Callable[[Start], Coroutine[Any, Any, EventPage]],
    ) -> None:
        self._cursor, self._start, self._read = cursor, start, read
        self._starting: asyncio.Task[EventPage | None] | None = None
        self._is_closed = False
        # With no loop running yet, the start has to wait for the first use.
        with suppress(RuntimeError):
            self._started()

    def __await__(self) -> Generator[Any, None, Self]:
        yield from asyncio.shield(self._started()).__await__()
        return self

    async def __anext__(self) -> EventPage:
        if self._is_closed:
            raise StopAsyncIteration
        first = await asyncio.shield(self._started())
        page = first if first and self._cursor == "now" else await self._read(self._cursor)
        self._cursor = page.next
        return page

    async def aclose(self) -> None:
        """Gives no further page."""
        self._is_closed = True
        if self._starting:
            self._starting.cancel()

    def _started(self) -> asyncio.Task[EventPage | None]:
        self._starting = self._starting or asyncio.get_running_loop().create_task(self._start())
        return self._starting
