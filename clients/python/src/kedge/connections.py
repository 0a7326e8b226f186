"""A client's connections. Each process has its own.

A forked process inherits the sockets, and the state of TLS with them. If it used those, it could
read the answer to another process's request, and take it for its own.
"""

import os
import ssl

import httpx

from .closing import Closed, Users


class Forked(Exception):
    """The connections are another process's, so nothing was sent."""


class Connections:
    def __init__(
        self, tls: ssl.SSLContext, token: str, transport: httpx.BaseTransport | None
    ) -> None:
        self._tls, self._token, self._transport = tls, token, transport
        # By process id. An inherited pool is left alone, since even its locks may be held for ever.
        self._pools: dict[int, tuple[httpx.Client, Users]] = {}
        self._first_sender: int | None = None
        self._is_closed = False

    @property
    def http(self) -> httpx.Client:
        return self._pool()[0]

    def send(self, request: httpx.Request) -> httpx.Response:
        """It raises `Closed` or `Forked` only if nothing was sent."""
        http, attempts = self._pool()
        if self._is_closed:
            raise Closed("it has been closed")
        if self._is_inherited():
            raise Forked("its transport was used before a fork, so make a client in each process")
        self._first_sender = self._first_sender or os.getpid()
        with attempts.use():
            return http.send(request)

    def close(self) -> None:
        self._is_closed = True
        if not self._is_inherited():
            # An attempt outlives its call, and a caller's own transport has no `SharedSocket`s.
            http, attempts = self._pool()
            attempts.close(http.close)

    def _is_inherited(self) -> bool:
        """Whether another process has used the caller's transport, which cannot be made anew."""
        return self._transport is not None and self._first_sender not in (None, os.getpid())

    def _pool(self) -> tuple[httpx.Client, Users]:
        process = os.getpid()
        if process not in self._pools:
            http = httpx.Client(
                verify=self._tls,
                headers={"Authorization": f"Bearer {self._token}"},
                limits=httpx.Limits(max_connections=None),
                transport=self._transport,
                trust_env=False,
            )
            # Of two threads that get here, both use the first one's.
            self._pools.setdefault(process, (http, Users()))
        return self._pools[process]
