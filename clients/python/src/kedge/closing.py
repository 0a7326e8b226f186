"""Nothing may be closed while another thread uses it.

Closing a socket frees its number for the program's next file. OpenSSL keeps that number, so a
thread that was waiting for an answer would then read that file, and write an alert into it.
"""

import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from threading import RLock
from typing import Any, Self


class Closed(OSError):
    """What was to be used has been closed, so nothing was done with it."""


class Users:
    """Counts the threads that use something, and leaves closing it to the last of them."""

    def __init__(self) -> None:
        # A signal handler or a finalizer may close a client on a thread that holds this.
        self._lock = RLock()
        self._count = 0
        self._is_closed = False
        self._put_off: Callable[[], None] | None = None

    @contextmanager
    def use(self) -> Iterator[None]:
        """Keeps it open meanwhile, or raises `Closed`."""
        try:
            with self._lock:
                self._count += 1
                if self._is_closed:
                    raise Closed("it has been closed")
            yield
        finally:
            with self._lock:
                self._count -= 1
            self._close_if_unused()

    def close(self, close: Callable[[], None]) -> None:
        """Lets no further use begin, and has `close` called once none is left. It does not wait."""
        with self._lock:
            if not self._is_closed:
                self._is_closed, self._put_off = True, close
        self._close_if_unused()

    def _close_if_unused(self) -> None:
        with self._lock:
            if self._count or self._put_off is None:
                return
            close, self._put_off = self._put_off, None
        close()


class SharedSocket(ssl.SSLSocket):
    """A socket that any thread may close.

    httpx's pool can judge a connection to be idle and stale just as another thread takes it, and
    then closes it under that thread.
    """

    _users: Users

    def __new__(cls, *args: Any, **kwargs: Any) -> Self:
        # `ssl` makes its sockets without calling their `__init__`.
        socket = super().__new__(cls, *args, **kwargs)
        socket._users = Users()
        return socket

    def recv(self, buflen: int = 1024, flags: int = 0) -> bytes:
        with self._users.use():
            return super().recv(buflen, flags)

    def send(self, data: Any, flags: int = 0) -> int:
        with self._users.use():
            return super().send(data, flags)

    def settimeout(self, value: float | None) -> None:
        with self._users.use():
            super().settimeout(value)

    def close(self) -> None:
        self._users.close(super().close)
