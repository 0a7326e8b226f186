"""Calls that go from node to node until one answers, or the deadline comes."""

import random
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self, TypeVar

import httpx
from pydantic import ValidationError

from .closing import Closed
from .connections import Connections, Forked
from .deadline import within
from .errors import InvalidArgument, KedgeError, Pruned
from .model import Model, Problem
from .spares import Routes, SeatedSpares
from .text import read_text
from .trust import context

# These are in seconds. A node is asked to answer within HOLD, and is left after PATIENCE.
HOLD = 2.0
PATIENCE = 4.0
# After a bucket's move, a node looks up each order of a resend by itself, and begins again at each
# attempt. So a batch for which HOLD was too short gets this for each order, up to the API's limit.
HOLD_FOR_AN_ORDER, LONGEST_HOLD = 0.015, 60.0
CONNECT_PATIENCE = 2.0
FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5
# No retry begins with less time left. Being cut short would turn a refusal into an unknown.
LEAST_FOR_RETRY = 0.25
# The most that an answer is kept back, while its node is asked where the spares are.
SPARES_PATIENCE = 0.5

# The reasons of the problems that give each order's state, as a success does.
WITH_PAYMENTS = ("not_paid", "not_all_paid", "wait_timed_out")

M = TypeVar("M", bound=Model)


@dataclass(frozen=True)
class Cluster:
    """Where a ledger is: each node's name and address, the certificate to trust, and a token."""

    nodes: dict[str, str]
    authority: Path
    token: str = field(repr=False)
    retired: dict[str, int] = field(default_factory=dict)
    """For each node that has been replaced, the least generation that its certificate must have."""

    @classmethod
    def load(cls, path: str | Path) -> Self:
        try:
            file = tomllib.loads(read_text(path))
            authority = (Path(path).parent / file["authority"]).resolve(strict=True)
            retired = {node: int(least) for node, least in dict(file.get("retired", {})).items()}
            return cls(file["nodes"], authority, file["token"], retired)
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise InvalidArgument(f"{path} is not the path of a cluster.toml: {error!r}") from None


@dataclass
class Call:
    """A request, and what has come of sending it."""

    path: str
    body: dict[str, Any] | None = None
    query: dict[str, str | int] | None = None
    # One token for each attempt that was begun and not refused. It may have had an effect.
    doubts: set[object] = field(default_factory=set)
    headers: dict[str, str] | None = None


class Nodes:
    def __init__(self, cluster: Cluster, transport: httpx.BaseTransport | None) -> None:
        self._routes = Routes(cluster.nodes, cluster.retired)
        self._follows_spares = transport is None
        self._names = random.sample(list(cluster.nodes), len(cluster.nodes))
        self.current = self._names[0]
        tls = context(cluster.authority, cluster.retired)
        self._connections = Connections(tls, cluster.token, transport)

    def close(self) -> None:
        self._connections.close()

    def answers(
        self, call: Call, model: type[M], deadline: float, guard: Callable[[], None] = lambda: None
    ) -> Iterator[M]:
        """Sends the call again for each answer wanted. It ends only by raising `KedgeError`.

        `guard` runs before each attempt, and can raise that too.
        """
        backoff, extra = FIRST_PAUSE, 0.0
        while True:
            guard()
            node, start = self.current, time.monotonic()
            answer = self._attempt(node, call, model, deadline - start, extra)
            # A node that was silent, and so was left, does not show that the call needs longer.
            if HOLD <= time.monotonic() - start < PATIENCE:
                extra = _extra_hold(call)
            pause = random.uniform(backoff / 2, backoff)
            backoff = min(2 * backoff, LONGEST_PAUSE)
            if isinstance(answer, Problem):
                if answer.kept_from is not None:
                    raise Pruned(answer.detail, answer.kept_from)
                error = KedgeError(answer.reason, answer.detail)
                if answer.retry_after_ms is not None:
                    pause += answer.retry_after_ms / 1000
                elif answer.outcome == "refused":
                    raise error
            else:
                self._ask_for_spares(node, deadline)
                yield answer
                # It fell short, and this node may be unable to see any further.
                self._leave(node)
                error, pause = KedgeError("not_yet", "the deadline came first"), FIRST_PAUSE
            if time.monotonic() + pause + LEAST_FOR_RETRY > deadline:
                raise error
            time.sleep(pause)

    def _ask_for_spares(self, node: str, deadline: float) -> None:
        """Asks a node that has just answered, if it is time to."""
        seconds = min(SPARES_PATIENCE, deadline - time.monotonic())
        if self._follows_spares and seconds > 0 and self._routes.take_question():
            request = self._request(node, Call("spares"), seconds, 0)
            with suppress(httpx.HTTPError, OSError, ValidationError):
                response = within(seconds, lambda: self._connections.send(request))
                self._routes.follow(SeatedSpares.model_validate_json(response.content))

    def _leave(self, node: str) -> None:
        self.current = self._names[self._names.index(node) - 1]

    def _attempt(
        self, node: str, call: Call, model: type[M], time_left: float, extra: float
    ) -> M | Problem:
        # As with HOLD, half of the time is left for other nodes.
        extra = max(0.0, min(extra, time_left / 2 - HOLD))
        attempt, patience = object(), min(PATIENCE + extra, time_left)
        if time_left <= 0:
            return _unsent("there was no time left to send it")
        request = self._request(node, call, time_left, extra)
        call.doubts.add(attempt)
        try:
            response = within(patience, lambda: self._connections.send(request))
            if response.is_success:
                return model.model_validate_json(response.content)
            problem = Problem.model_validate_json(response.content)
            if problem.reason in WITH_PAYMENTS:
                return model.model_validate_json(response.content)
        except Closed:
            problem = Problem(outcome="refused", reason="closed", detail="the client is closed")
        except Forked as error:
            problem = Problem(outcome="refused", reason="forked", detail=str(error))
        except (httpx.ConnectError, httpx.ConnectTimeout) as error:
            self._routes.note_miss(node)
            problem = _unsent(f"cannot connect to {node}: {error}")
        except (httpx.HTTPError, OSError, ValidationError) as error:
            detail = f"no proper answer from {node}: {error!r}"
            problem = Problem(outcome="unknown", reason="unknown", detail=detail)
        if problem.outcome == "refused":
            call.doubts.remove(attempt)
        if problem.outcome != "refused" or problem.retry_after_ms is not None:
            self._leave(node)
        return problem

    def _request(self, node: str, call: Call, time_left: float, extra: float) -> httpx.Request:
        body, (address, name) = call.body, self._routes.to(node)
        if body and "wait_for" in body:
            body = {**body, "timeout_ms": max(1, int(1000 * min(HOLD + extra, time_left / 2)))}
        return self._connections.http.build_request(
            "GET" if body is None else "POST",
            f"https://{address}/v1/{call.path}",
            params=call.query,
            headers=call.headers,
            json=body,
            timeout=httpx.Timeout(PATIENCE + extra, connect=min(CONNECT_PATIENCE, time_left / 2)),
            extensions={"sni_hostname": name},
        )


def _extra_hold(call: Call) -> float:
    orders = (call.body or {}).get("orders", [])
    return min(LONGEST_HOLD, len(orders) * HOLD_FOR_AN_ORDER) - HOLD


def _unsent(detail: str) -> Problem:
    return Problem(outcome="refused", reason="unreachable", detail=detail, retry_after_ms=0)
