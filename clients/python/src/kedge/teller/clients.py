"""The two clients. Each only carries out the steps of `Calls`."""

import asyncio
import functools
import ssl
import time
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self

import httpx

from ..closing import Closed, SharedSocket
from ..connections import Connections
from .attempts import Steps, T
from .calls import Calls

P = ParamSpec("P")

MAX_IDLE_CONNECTIONS = 256


def _blocking(
    call: Callable[Concatenate[Calls, P], Steps[T]],
) -> Callable[Concatenate["Teller", P], T]:
    def run(teller: "Teller", /, *args: P.args, **kwargs: P.kwargs) -> T:
        steps = call(teller._calls, *args, **kwargs)
        try:
            step = next(steps)
            while True:
                try:
                    result = teller._carry_out(step)
                except BaseException as error:  # noqa: BLE001 - The call decides what it means.
                    step = steps.throw(error)
                else:
                    step = steps.send(result)
        except StopIteration as end:
            value: T = end.value
            return value

    functools.update_wrapper(run, call)
    return run


def _awaitable(
    call: Callable[Concatenate[Calls, P], Steps[T]],
) -> Callable[Concatenate["AsyncTeller", P], Coroutine[Any, Any, T]]:
    async def run(teller: "AsyncTeller", /, *args: P.args, **kwargs: P.kwargs) -> T:
        steps = call(teller._calls, *args, **kwargs)
        try:
            step = next(steps)
            while True:
                try:
                    result = await teller._carry_out(step)
                except BaseException as error:  # noqa: BLE001 - The call decides what it means.
                    step = steps.throw(error)
                else:
                    step = steps.send(result)
        except StopIteration as end:
            value: T = end.value
            return value

    functools.update_wrapper(run, call)
    return run


def _tls(authority: str | Path | None) -> ssl.SSLContext:
    tls = ssl.create_default_context(cafile=authority)
    tls.sslsocket_class = SharedSocket
    return tls


class Teller:
    """Pays by idempotency key. Threads may share it, and it may be used after a `fork`.

    `url` is a teller's, or a list of several to fail over between. `authority` is a PEM file to
    trust in place of the system's certificates. `timeout` is the seconds for which a call retries.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        authority: str | Path | None = None,
        timeout: float = 30,
    ) -> None:
        self._calls = Calls(url, token, timeout)
        self._connections = Connections(_tls(authority), token.strip(), None)

    pay = _blocking(Calls.pay)
    split = _blocking(Calls.split)
    pay_batch = _blocking(Calls.pay_batch)
    cancel = _blocking(Calls.cancel)
    find = _blocking(Calls.find)
    transfer = _blocking(Calls.transfer)
    account = _blocking(Calls.account)
    statement = _blocking(Calls.statement)

    def close(self) -> None:
        """Sends nothing more. A payment that needs another attempt raises `Unknown`."""
        self._connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _carry_out(self, step: httpx.Request | float) -> httpx.Response | None:
        if isinstance(step, httpx.Request):
            return self._connections.send(step)
        time.sleep(step)
        return None


class AsyncTeller:
    """`Teller` for asyncio, with the same arguments and calls. Use it on one event loop."""

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        authority: str | Path | None = None,
        timeout: float = 30,
    ) -> None:
        self._calls = Calls(url, token, timeout)
        self._tls = _tls(authority)
        # Each has one connection. A shared pool would look at every connection for every request.
        self._idle: list[httpx.AsyncClient] = []
        self._is_closed = False

    pay = _awaitable(Calls.pay)
    split = _awaitable(Calls.split)
    pay_batch = _awaitable(Calls.pay_batch)
    cancel = _awaitable(Calls.cancel)
    find = _awaitable(Calls.find)
    transfer = _awaitable(Calls.transfer)
    account = _awaitable(Calls.account)
    statement = _awaitable(Calls.statement)

    async def aclose(self) -> None:
        """Sends nothing more. A payment that needs another attempt raises `Unknown`."""
        self._is_closed = True
        while self._idle:
            await self._idle.pop().aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _carry_out(self, step: httpx.Request | float) -> httpx.Response | None:
        if isinstance(step, httpx.Request):
            return await self._send(step)
        await asyncio.sleep(step)
        return None

    async def _send(self, request: httpx.Request) -> httpx.Response:
        if self._is_closed:
            raise Closed("it has been closed")
        if not self._idle:
            self._idle.append(httpx.AsyncClient(verify=self._tls, trust_env=False))
        http = self._idle.pop()
        try:
            return await http.send(request)
        finally:
            if self._is_closed or len(self._idle) >= MAX_IDLE_CONNECTIONS:
                await http.aclose()
            else:
                self._idle.append(http)
