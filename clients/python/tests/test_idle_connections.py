"""A burst of calls does not leave a process without descriptors."""

import asyncio
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable

import pytest

from kedge.teller import wire

BURST = 40
ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"


class Server:
    """Answers once a whole burst has come, so that each call has a connection of its own."""

    def __init__(self) -> None:
        self.open, self.changed = 0, asyncio.Condition()
        self.burst = asyncio.Barrier(BURST)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.open += 1
        await reader.readuntil(b"\r\n\r\n")
        await self.burst.wait()
        writer.write(ANSWER)
        await reader.read()
        writer.close()
        async with self.changed:
            self.open -= 1
            self.changed.notify_all()

    async def after_a_burst(self, is_reached: Callable[[int], bool]) -> None:
        listener = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        request = request_to(listener.sockets[0])
        connections = wire.Awaitable(ssl.create_default_context())
        await asyncio.gather(*(connections.send(request) for _ in range(BURST)))
        try:
            async with asyncio.timeout(60), self.changed:
                await self.changed.wait_for(lambda: is_reached(self.open))
        finally:
            await connections.close()
            listener.close()


def request_to(listener: socket.socket) -> wire.Request:
    address = wire.Address.of(f"http://127.0.0.1:{listener.getsockname()[1]}")
    return wire.Request(address, "GET", "/", b"", None, 600, 600)


def test_idle_connections_are_closed_though_no_call_comes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(wire, "MAX_IDLE_SECONDS", 0.1)
    asyncio.run(Server().after_a_burst(lambda count: count == 0))


def test_idle_connections_leave_most_descriptors_free(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(wire, "MAX_IDLE_SECONDS", 600)
    monkeypatch.setattr("os.sysconf", lambda _: BURST)
    asyncio.run(Server().after_a_burst(lambda count: count == BURST // 4))


def test_a_thread_that_takes_the_newest_connection_closes_the_stale_ones() -> None:
    (stale, far), (fresh, near) = socket.socketpair(), socket.socketpair()
    with stale, far, fresh, near:
        now = time.monotonic()
        idle = deque([(stale, now - 2 * wire.MAX_IDLE_SECONDS), (fresh, now + 600)])
        assert (wire._take(idle), stale.fileno()) == (fresh, -1)
