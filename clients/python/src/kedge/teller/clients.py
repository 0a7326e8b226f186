"""The two clients. Each only carries out the steps of a call."""

import asyncio
import functools
import ssl
import time
from collections.abc import Callable, Coroutine, Iterator, Sequence
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self

from . import accounts, entries, holds, payments, wire
from .answers import EventPage
from .attempts import Steps, T
from .caller import Caller
from .events import Following, Start, events, take_start, wait_for_events

P = ParamSpec("P")


def _blocking(
    call: Callable[Concatenate[Caller, P], Steps[T]],
) -> Callable[Concatenate["Teller", P], T]:
    def run(teller: "Teller", /, *args: P.args, **kwargs: P.kwargs) -> T:
        steps = call(teller._caller, *args, **kwargs)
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
    call: Callable[Concatenate[Caller, P], Steps[T]],
) -> Callable[Concatenate["AsyncTeller", P], Coroutine[Any, Any, T]]:
    async def run(teller: "AsyncTeller", /, *args: P.args, **kwargs: P.kwargs) -> T:
        steps = call(teller._caller, *args, **kwargs)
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
        self._caller = Caller(url, token, timeout)
        self._connections = wire.Blocking(ssl.create_default_context(cafile=authority))

    pay = _blocking(payments.pay)
    split = _blocking(payments.split)
    pay_batch = _blocking(payments.pay_batch)
    sweep = _blocking(payments.sweep)
    entry = _blocking(entries.entry)
    exchange = _blocking(payments.exchange)
    refund = _blocking(payments.refund)
    refunds = _blocking(payments.refunds)
    cancel = _blocking(payments.cancel)
    find = _blocking(payments.find)
    transfer = _blocking(payments.transfer)
    open_account = _blocking(accounts.open_account)
    update_account = _blocking(accounts.update_account)
    account = _blocking(accounts.account)
    account_metadata = _blocking(accounts.account_metadata)
    statement = _blocking(accounts.statement)
    sub_accounts = _blocking(accounts.sub_accounts)
    currencies = _blocking(accounts.currencies)
    place_hold = _blocking(holds.place_hold)
    capture = _blocking(holds.capture)
    adjust = _blocking(holds.adjust)
    release = _blocking(holds.release)
    hold = _blocking(holds.hold)
    holds = _blocking(holds.holds)
    events = _blocking(events)

    def follow(
        self, cursor: Start = None, *, buckets: str | None = None, limit: int = 1000
    ) -> Iterator[EventPage]:
        """Pages of `events` without end. It raises `ReadFailed` if no teller answers in time.

        From `"now"` it has its cursor before it returns, and the first page gives that at once.
        """
        first = _blocking(take_start)(self, cursor)

        def pages() -> Iterator[EventPage]:
            page = first or _blocking(wait_for_events)(self, cursor, buckets, limit)
            while True:
                yield page
                page = _blocking(wait_for_events)(self, page.next, buckets, limit)

        return pages()

    def close(self) -> None:
        """Sends nothing more. A payment that needs another attempt raises `Unknown`."""
        self._connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _carry_out(self, step: wire.Request | float) -> wire.Response | None:
        if isinstance(step, wire.Request):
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
        self._caller = Caller(url, token, timeout)
        self._connections = wire.Awaitable(ssl.create_default_context(cafile=authority))

    pay = _awaitable(payments.pay)
    split = _awaitable(payments.split)
    pay_batch = _awaitable(payments.pay_batch)
    sweep = _awaitable(payments.sweep)
    entry = _awaitable(entries.entry)
    exchange = _awaitable(payments.exchange)
    refund = _awaitable(payments.refund)
    refunds = _awaitable(payments.refunds)
    cancel = _awaitable(payments.cancel)
    find = _awaitable(payments.find)
    transfer = _awaitable(payments.transfer)
    open_account = _awaitable(accounts.open_account)
    update_account = _awaitable(accounts.update_account)
    account = _awaitable(accounts.account)
    account_metadata = _awaitable(accounts.account_metadata)
    statement = _awaitable(accounts.statement)
    sub_accounts = _awaitable(accounts.sub_accounts)
    currencies = _awaitable(accounts.currencies)
    place_hold = _awaitable(holds.place_hold)
    capture = _awaitable(holds.capture)
    adjust = _awaitable(holds.adjust)
    release = _awaitable(holds.release)
    hold = _awaitable(holds.hold)
    holds = _awaitable(holds.holds)
    events = _awaitable(events)

    def follow(
        self, cursor: Start = None, *, buckets: str | None = None, limit: int = 1000
    ) -> Following:
        """As `Teller.follow`. From `"now"`, `await` what it returns to know that it has its cursor."""
        return Following(
            cursor,
            lambda: _awaitable(take_start)(self, cursor),
            lambda after: _awaitable(wait_for_events)(self, after, buckets, limit),
        )

    async def aclose(self) -> None:
        """Sends nothing more. A payment that needs another attempt raises `Unknown`."""
        await self._connections.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _carry_out(self, step: wire.Request | float) -> wire.Response | None:
        if isinstance(step, wire.Request):
            return await self._connections.send(step)
        await asyncio.sleep(step)
        return None
