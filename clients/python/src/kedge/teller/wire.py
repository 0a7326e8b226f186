"""HTTP/1.1 to tellers, with one request at a time on each connection.

A general client spends several times as long on a payment as all the rest of this package does. So
these only keep connections, and leave the reading of answers to httptools. Any failure is an `OSError`.
"""

import asyncio
import os
import selectors
import socket
import ssl
import sys
import time
from collections import defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, Self, cast

import httptools
import httpx

from ..closing import Closed
from ..deadline import within

# To each teller.
MAX_IDLE_CONNECTIONS = 1024
# Those to all tellers take no more than one in so many of the descriptors that a process may have.
DESCRIPTOR_SHARE = 4
# A connection that has been idle for longer is closed, since a proxy may be about to close it.
MAX_IDLE_SECONDS = 5.0
# One that has been idle for longer than this is first looked at.
FRESH_SECONDS = 0.05
READ_BYTES = 1 << 16

_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Address(NamedTuple):
    """Where a teller is. `prefix` comes before each path."""

    url: str
    host: str
    port: int
    is_secure: bool
    netloc: bytes
    prefix: bytes

    @classmethod
    def of(cls, text: str) -> Self:
        url = httpx.URL(text)
        is_secure = url.scheme == "https"
        port, prefix = url.port or (443 if is_secure else 80), url.raw_path.rstrip(b"/")
        return cls(text, url.raw_host.decode(), port, is_secure, url.netloc, prefix)


@dataclass(slots=True)
class Request:
    address: Address
    method: str
    path: str
    headers: bytes
    """Whole lines."""
    body: bytes | None
    silence_seconds: float
    """How long it waits for a connection, or for more of the answer."""
    whole_seconds: float

    def encode(self) -> bytes:
        to = self.address
        start = (self.method.encode(), to.prefix, self.path.encode(), to.netloc, self.headers)
        head = b"%s %s%s HTTP/1.1\r\nHost: %s\r\n%s" % start
        if self.body is None:
            return head + b"\r\n"
        return b"%sContent-Length: %d\r\n\r\n%s" % (head, len(self.body), self.body)


class Response(NamedTuple):
    status: int
    body: bytes


class _Reading:
    """One answer, as its bytes come."""

    def __init__(self) -> None:
        self.response: Response | None = None
        self.keeps_connection = False
        self._parts: list[bytes] = []
        self._parser = httptools.HttpResponseParser(self)

    def feed(self, data: bytes) -> None:
        """No bytes mean that the connection has ended, as a body with no length does."""
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise ConnectionError(f"the answer is not HTTP: {error}") from None
        if not data:
            if not self._parts:
                raise ConnectionError("the connection was closed")
            # A body that was cut short is no JSON.
            self.response = Response(self._parser.get_status_code(), b"".join(self._parts))
        if self.response:
            # The parser refers to this, which would leave both to the collector of cycles.
            del self._parser

    def on_message_begin(self) -> None:
        if self.response:
            raise ConnectionError("there are two answers")

    def on_body(self, part: bytes) -> None:
        self._parts.append(part)

    def on_message_complete(self) -> None:
        if (status := self._parser.get_status_code()) >= httpx.codes.OK:
            self.response = Response(status, b"".join(self._parts))
            self.keeps_connection = self._parser.should_keep_alive()


def _most_idle() -> int:
    """How many idle connections a client may have to all its tellers."""
    descriptors = os.sysconf("SC_OPEN_MAX") if hasattr(os, "sysconf") else -1
    return descriptors // DESCRIPTOR_SHARE if descriptors > 0 else sys.maxsize


class Blocking:
    """For threads. A connection is one thread's alone while it is in use, so no other closes it."""

    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls, self._is_closed, self._most_idle = tls, False, _most_idle()
        # By process id too. A forked process leaves its parent's connections alone, or it could read the
        # answer to another process's request.
        self._idle: defaultdict[tuple[int, Address], deque[tuple[socket.socket, float]]]
        self._idle = defaultdict(deque)

    def send(self, request: Request) -> Response:
        if self._is_closed:
            raise Closed("it has been closed")
        end, reading = time.monotonic() + request.whole_seconds, _Reading()
        idle = self._idle[os.getpid(), request.address]
        connection = _take(idle) or self._connect(request)
        try:
            _limit_wait(connection, request.silence_seconds, end)
            connection.sendall(request.encode())
            while not reading.response:
                _limit_wait(connection, request.silence_seconds, end)
                reading.feed(connection.recv(READ_BYTES))
        except BaseException:
            connection.close()
            raise
        room = min(MAX_IDLE_CONNECTIONS, self._most_idle // len(self._idle))
        if reading.keeps_connection and len(idle) < room:
            idle.append((connection, time.monotonic()))
        else:
            connection.close()
        if self._is_closed:
            self.close()
        return reading.response

    def close(self) -> None:
        self._is_closed = True
        for (process, _), idle in self._idle.copy().items():
            with suppress(IndexError):
                while process == os.getpid():
                    idle.pop()[0].close()

    def _connect(self, request: Request) -> socket.socket:
        to, seconds = request.address, min(request.silence_seconds, request.whole_seconds)

        def connect() -> socket.socket:
            plain = socket.create_connection((to.host, to.port), seconds)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return self._tls.wrap_socket(plain, server_hostname=to.host) if to.is_secure else plain

        return within(request.whole_seconds, connect)


def _take(idle: deque[tuple[socket.socket, float]]) -> socket.socket | None:
    """The connection that was used last, of those that are still good."""
    with suppress(IndexError):
        # If another thread comes between the look and the closing, that costs only a good connection.
        while time.monotonic() - idle[0][1] >= MAX_IDLE_SECONDS:
            idle.popleft()[0].close()
        while True:
            connection, since = idle.pop()
            rest = time.monotonic() - since
            if rest < FRESH_SECONDS or (rest < MAX_IDLE_SECONDS and not _is_readable(connection)):
                return connection
            connection.close()
    return None


def _is_readable(connection: socket.socket) -> bool:
    """An idle one is readable only if the other end has closed it."""
    with _Selector() as selector:
        selector.register(connection, selectors.EVENT_READ)
        return bool(selector.select(0))


def _limit_wait(connection: socket.socket, silence_seconds: float, end: float) -> None:
    seconds = min(silence_seconds, end - time.monotonic())
    if seconds <= 0:
        raise TimeoutError("timed out")
    if seconds != connection.gettimeout():
        connection.settimeout(seconds)


class Awaitable:
    """For one event loop."""

    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls, self._is_closed, self._most_idle = tls, False, _most_idle()
        self._idle: defaultdict[Address, deque[_Connection]] = defaultdict(deque)
        # The loop on which a sweep is due, if one is.
        self._sweeping: asyncio.AbstractEventLoop | None = None

    async def send(self, request: Request) -> Response:
        if self._is_closed:
            raise Closed("it has been closed")
        loop, idle = asyncio.get_running_loop(), self._idle[request.address]
        end = loop.time() + request.whole_seconds
        while idle and not idle[-1].is_usable(loop):
            idle.pop().close()
        connection = idle.pop() if idle else await self._connect(loop, request)
        is_kept = False
        try:
            response, is_kept = await connection.ask(request, end)
            return response
        finally:
            room = min(MAX_IDLE_CONNECTIONS, self._most_idle // len(self._idle))
            # After a cancellation the answer may still come, and must not be taken for another's.
            if is_kept and not self._is_closed and len(idle) < room:
                idle.append(connection)
                if self._sweeping is not loop:
                    self._sweep(loop)
            else:
                connection.close()

    async def close(self) -> None:
        self._is_closed = True
        for idle in self._idle.values():
            while idle:
                idle.pop().close()
        # The loop closes the sockets at its next turn.
        await asyncio.sleep(0)

    def _sweep(self, loop: asyncio.AbstractEventLoop) -> None:
        """Closes the connections that have been idle for too long, until none is left."""
        for idle in self._idle.values():
            while idle and not idle[0].is_usable(loop):
                idle.popleft().close()
        self._sweeping = loop if any(self._idle.values()) else None
        if self._sweeping:
            loop.call_later(MAX_IDLE_SECONDS / 4, self._sweep, loop)

    async def _connect(self, loop: asyncio.AbstractEventLoop, request: Request) -> "_Connection":
        to, new = request.address, partial(_Connection, loop)
        tls = self._tls if to.is_secure else None
        async with asyncio.timeout(min(request.silence_seconds, request.whole_seconds)):
            return (await loop.create_connection(new, to.host, to.port, ssl=tls))[1]


class _Connection(asyncio.Protocol):
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop, self._heard_at = loop, loop.time()
        self._open: tuple[_Reading, asyncio.Future[tuple[Response, bool]]] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def is_usable(self, loop: asyncio.AbstractEventLoop) -> bool:
        is_recent = loop is self._loop and loop.time() < self._heard_at + MAX_IDLE_SECONDS
        return is_recent and not self._transport.is_closing()

    def ask(self, request: Request, end: float) -> asyncio.Future[tuple[Response, bool]]:
        """The answer, and whether the connection can be used again."""
        self._open, self._heard_at = (_Reading(), self._loop.create_future()), self._loop.time()
        answer = self._open[1]
        self._transport.write(request.encode())
        self._watch(request.silence_seconds, end)
        return answer

    def close(self) -> None:
        self._end(ConnectionError("the connection was closed"))
        if not self._loop.is_closed():
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if not self._open:
            return self._transport.abort()
        reading, self._heard_at = self._open[0], self._loop.time()
        try:
            reading.feed(data)
        except OSError as error:
            return self._end(error)
        if reading.response:
            self._end((reading.response, reading.keeps_connection))

    def connection_lost(self, error: Exception | None) -> None:
        if self._open:
            self.data_received(b"")

    def _watch(self, silence_seconds: float, end: float) -> None:
        due = min(self._heard_at + silence_seconds, end)
        if due <= self._loop.time():
            return self._end(TimeoutError("timed out"))
        self._timer = self._loop.call_at(due, self._watch, silence_seconds, end)

    def _end(self, outcome: tuple[Response, bool] | OSError) -> None:
        if self._timer:
            self._timer.cancel()
        if self._open and not (answer := self._open[1]).done():
            if isinstance(outcome, OSError):
                answer.set_exception(outcome)
            else:
                answer.set_result(outcome)
        self._open = self._timer = None
